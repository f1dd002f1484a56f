# W68: with `UseDeclareFetch=1`, a true retry gets `22023` for good

**Found by** the `retries4` tester, a model.

**How it showed.** A try wrote the value of `now()`, handled an error and was cut. A row that it had read changed. Each retry was refused at its first write.

**Cause.** `is_on_way_to_refusal` needs the same values, so the commit is foreseen before the try can meet the error. The fixes of W68 and W70 caused it.

**Test.** The regression `odbc_retry_refused`.

**Fix.** Once a try has had another answer, no commit is foreseen at a place that an earlier try went on from to an error, whatever the values.

**Cost.** That write no longer gets the error that a commit would. The earlier try did not commit there, and a write whose commit the driver may ignore is refused beforehand (`W74-odbc-autocommit-write-lost.md`).
