# The large runs

**The question for one machine of 32 cores with an empty disk:** what breaks, or grows, when a cluster passes position 1,204,557,310, and when the main job's rows reach 60 million entries?
The machine at hand had 15 GB free, and a load of 150.
