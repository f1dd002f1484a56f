# S57: a plain power cut leaves a gap in a `synced` role's reads

**Found by** the simulator, once seeds with SQL judged gaps. It is open.

**How it shows.** After a projection's power cut, `daybook.reads` has a gap saying that a file of records was damaged. No answered record is missing.

**Cause.** Only read. A file of records is made and written without a sync until an answer needs one, and a start takes whatever a power cut tore for damage.
Ignoring a torn end would hide true damage there, so a fix must know how much of each file was synced.

**Test.** The scenario `open-power-cut-leaves-gap`. With its fix, delete the line of `check/sql/gaps.rs` that names it.
