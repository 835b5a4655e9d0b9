# The sale after scaling out, and with slow machines

## Questions

One machine has no network between its hosts, no stolen CPU time and cores for 12 of them, so these need separate machines:

1. When nine in ten hosts joined a minute before the sale, where does its time go, and do the changes since ebdd70f1 remove the gap? 224 hosts on 28 machines are the least that has several cells at the sale's density.
2. Does `cold --search` on 100 hosts start within 300 ms? The profile is defined for 100 hosts with one to a machine.
3. Does the whole sale, with 2,000 hosts and 6,000 versions, still collapse? It runs only after the first question is answered.
