# W11: a stale copy of a one-replica cluster's whole folder starts (open)

**Found by** the fixer of `W11-old-folder-under-another-path`, a model.

**How it showed.** The copy serves without a write that the original acknowledged, and would use its position again. It does so under another path, or in the original's place after a reboot.

**Cause.** Everything that knew of the write went back with the folder: the log, the projections and the configuration.

Take two histories. In one, the cluster stops, its folder is copied, and the machine reboots. In the other, the cluster also runs and writes before the reboot, and the copy is put back. The replica reads the same bytes in both, and must start in the first. So it starts in the second. No fix is possible without a witness that is outside the folder and outlasts a reboot, and a second replica is just that.

**Tests.** The script `lone_stale_cluster_folder` shows it, and is expected to fail.

**Other ways, and what is left.** These were weighed, and not built.

- A marker on the machine's disk goes back with a snapshot of the machine, and is absent on another one.
- Until a reboot, a copy under another path could be checked against the original's marker. But a copy that is started for a trial is stale in just the same way, and would be refused. After a reboot, whichever ran first would lock the other out, as in `copy_locks_out_original`.

A receipt or a checkpoint that was kept elsewhere shows the loss afterwards.
