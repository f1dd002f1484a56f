# R93: a write gets `40001` after a change of schema that does not concern it

**Found by** the simulator, once every `40001` needed a changed result. It is open.

**How it shows.** `BEGIN; UPDATE a SET n = 2 WHERE id = 1` is answered. Another client drops and adds a column `y`. The `COMMIT` gets `40001`. Nothing is written, and a retry works.

**Cause.** Not traced beyond this: a later run must keep the statement's binding (`Effect::is_identical`), which evidently covers columns that the statement does not name.

**Test.** The scenario `open-unrelated-change-conflicts`. With its fix, delete the line of `has_lost_ground` that names it.
