# W205: a check or a default that converts a name follows its writer's path

**Found by** the `namefix` tester, a model. **Open.** `schema/check_and_default_follow_writer` shows it.

**How it shows.** A writer empties its path, and saves the row that `CHECK (rel::regclass::text <> 'secret')` had refused. A drop falsifies a stored row's `CHECK (name::regclass IS NOT NULL)`. PostgreSQL allows both.

**Cause,** read from the code. Since [W183](W183-numbers-saved-for-names.md) every write has names, and only a quoted constant is kept from them. 0.5.0 refused the lookup, and its checks saw numbers.

**What was tried.** No fix was built. Taking names from these expressions would bring back W183 for defaults, and refusing new ones would leave those that are stored.
