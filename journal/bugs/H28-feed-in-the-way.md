# H28: on a slow link, feeds piled up in front of the leader's notices

## Found by

The `strict` tester, a model. This is the second cause of that finding.

## How it showed

A projection with 1 MB a second to each replica was 9 MB behind. In about one run of four, a read of the past waited 5 s for the notice that its record had committed.

## Cause

A stretch that took longer than 120 ms looked like silence. The projection changed source about five times a second, and each new feed queued the same entries again. The leader's notices waited behind those on its connection.

## Fix

After two changes in 3 s, a projection stays with a source whose bytes are arriving. A leader with followers has no more than is near in flight on a feed. The script then passed 12 runs of 12, with 4 to 9 changes of source in place of 20 to 90.

## Tests

`it_stops_changing_source_when_every_one_is_as_slow` in `crates/projection/src/source.rs`, `a_leader_puts_little_of_a_backlog_in_the_way_of_its_answers` in `crates/log/tests/log/distance.rs`, and `read_log/lagging_projection_refuses_past`.

`a_feed_stops_at_its_window_and_queries_reach_sealed_entries` now follows a follower, which still has the whole window.

## Cost

A projection that the leader feeds falls back to fetching sooner.

## Other ways, and what is left

The leader's smaller window alone was not enough: 3 runs of 12 still failed. Stretches under 32 KiB give no sign while they arrive, so a slow link that is full of those can still cause changes of source.
