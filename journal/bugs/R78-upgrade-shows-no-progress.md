# R78: `status` made an upgrade look stuck

**Found by** the `operator5` tester, a model.

**How it showed.** While the upgrade read the log, `status` said "position N of N", and to do nothing "as long as the figure rises". It never rose.

**Cause.** The figure is the projection's own, which is level with the log. The upgrade's reading is separate.

**Fix.** A projection that is level but not serving is said to be upgrading. The advice points to its log, which gives the position read every ten seconds. No report has a new field.

**Tests.** `an_upgrade_promises_no_rising_figure` in the node's advice.
