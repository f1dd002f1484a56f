"""At a position before cluster version 7, `readers()` omits a FETCH that failed under 0.5.0 (P88).

Needs DAYBOOK_FIFTH. Steps: those of `old_fetch_error_hides_reader`, asked at the position of the record.
Expected: the session, as possible. Got: nobody. CONTROL=1 sends the query itself.
"""

from old_fetch import check
from rig import run

run(lambda: check(is_asked_in_past=True))
