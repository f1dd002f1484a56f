"""The error of a FETCH that 0.5.0 recorded quoted a record, and `readers()` still lists nobody (P88).

Steps: those of `fetch_error_hides_reader`, on 0.5.0. Upgrade, and ask `readers()`.
Expected: the session, as possible. Got: nobody. CONTROL=1 sends the query itself.
"""

from old_fetch import check
from rig import run

run(check)
