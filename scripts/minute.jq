# Reports one minute of scripts/benchmark, from the load tool's figures and the samples of minute.sh.

def tenths: . * 10 | round / 10;
def short: if . < 10 then tenths else round end;

# What happened between the samples $a and $b. Each *_total is a rate, and CPU time is in cores.
def between($a; $b):
  ([$b.ms - $a.ms, 1] | max / 1000) as $seconds
  | def rate(figure): (($b | figure // 0) - ($a | figure // 0)) / $seconds;
  {
    stolen: rate(.machine.stolen), idle: rate(.machine.idle), disk_wait: rate(.machine.disk_wait),
    cores: ($b.cpu | with_entries(.key as $kind | .value = rate(.cpu[$kind]))),
    rates: ($b.sum | with_entries(select(.key | endswith("_total")) | .key as $name | .value = rate(.sum[$name]))),
    written: ($b.written | with_entries(.key as $kind | .value = rate(.written[$kind]))),
    disk: {written: rate(.machine.written), discarded: rate(.machine.discarded), writes: rate(.machine.writes)},
    most: $b.most
  };

$run[0].rounds[0] as $round
| $round.lines[0] as $figures
| def at($second): $samples | min_by(.ms - $round.started_unix_ms - $second * 1000 | fabs);
  def second($number): between(at($number); at($number + 1));
  def cores($kind): .cores["proj-" + $kind] // 0 | tenths;
  def megabytes: (. // 0) / 1e6 | round;

between(at($figures.from_second); at($figures.from_second + $figures.seconds)) as $minute
| ($round.timeline[:$figures.from_second + $figures.seconds]) as $seconds
| (if $worst > 0 then
    "slowest 1% of writes, the worst of each 3 s: " + ([$seconds | range(0; length; 3) as $n | .[$n:$n + 3] | map(.writes.p99_ms) | max | round] | join(" ")),
    "disk MB a second, in each 6 s: " + ([range(0; $seconds | length; 6) | between(at(.); at(. + 6)).disk.written | megabytes] | join(" ")),
    "second write read stolen idle disk% diskMB freedMB kwrites merge compare runs mergedMB",
    ($seconds | sort_by(-.lookups.p99_ms)[:$worst] | sort_by(.from_second)[]
      | [.from_second, (.writes.p99_ms | round), (.lookups.p99_ms | round)] + (second(.from_second) | [
          (.stolen | tenths), (.idle | tenths), (.disk_wait * 100 | round), (.disk.written, .disk.discarded | megabytes),
          (.disk.writes / 1000 | round), cores("merge", "compare"), (.most.store_runs // 0 | round),
          (.rates.store_merged_bytes_total | megabytes)
        ]) | join(" "))
  else empty end),
  "cores: " + ($minute | .cores + {idle} | to_entries | map(select(.value >= 0.05) | "\(.key) \(.value | tenths)") | sort | join(", ")),
  "written MB a second: " + ($minute | .written + {disk: .disk.written} | to_entries | map(select(.value >= 5e6) | "\(.key) \(.value | megabytes)") | sort | join(", ")),
  ($line | sub(" stolen [0-9.]+"; "")) + " stolen \($minute.stolen | tenths)"
    + "; uncompared \($uncompared / $figures.offered_a_second | short) s, runs \($minute.most.store_runs // 0 | round)"
