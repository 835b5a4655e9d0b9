# Spill in a cold surge

## Question

In [`cold --search` on 100 hosts](sale-after-scaling-out.md#cold-searches), hosts opened 2.5 versions each, and the median start was twice that of ebdd70f1. Which rule sends a start to a host without its version, and does removing that shorten the starts?
Twelve hosts on one machine do not show it: they open 13 to 17 versions in all.
