"""That a run really trimmed, cached and shed old reads, and what `archive snapshot` promises."""

from case import Case


def check_archive(c: Case) -> None:
    for e in c.events["floors"]:
        c.check("trimmed", all(0 < floor < len(c.log.times) for floor in e.out), e)
        c.notes.append(f"The log replicas' floors were {e.out}.")
    for e in (*c.events["reads-left-stores"], *c.events["caches-fetched"]):
        c.check(e.kind, all(e.out), e)
        c.notes.append(f"{e.args[0]} was {e.out}.")
    for e in c.events["cleanup-ran"]:
        before = max((max(it.out) for it in c.events["cleaned-before"]), default=0)
        c.check(e.kind, max(e.out) > before, e)
        c.notes.append(f"The projections had cleaned up to {e.out}.")
    for e in c.events["published"]:
        asked, snapshot, _ = e.args
        if not c.faults_during(e.t0, e.t1):
            c.check("snapshot-is-made", not e.code, e)
        if not e.code and not c.faults_during(e.t1, asked):
            owed = c.shown.before(e.t0)
            c.check("snapshot-is-complete", owed <= (snapshot or 0) < len(c.log.times), e, owed)
