# H28: on a very slow link, a fetch never brought a parcel

**Found by** a new test of [the fetch's choice of source](H28-stays-with-slow-source.md), on a modelled path. It was not tried on real processes.

**How it showed.** At 50 KB a second from every source, nothing came whole in 300 s.

**Cause.** The first round trip that was measured was all queue, and was taken for distance. The budget went to 1 MiB, and each piece then took so long that its source seemed silent.

**Fix.** A round trip that is known beforehand, such as a ping's, sets the first budget alone. A piece is 16 KiB, or what the path has carried in 100 ms.

**Cost.** More pieces in a fetch's first rounds.

**Test.** `trying_others_wastes_little_when_every_path_is_as_slow` in `crates/fetch/tests/sources.rs`.
