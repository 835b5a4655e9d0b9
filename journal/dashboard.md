# The dashboard

## Problem

An operator wants to watch a sale on 2,000 hosts second by second, without a Prometheus server and without slowing
the sale. Gateways are stateless.

## Where the data comes from

| Option | Verdict |
| --- | --- |
| The gateway scrapes every host | 2,000 connections and calls for each sample, on machines that are busy restoring. |
| Hosts push samples to a gateway | Work while nobody watches, and state in the gateway. |
| One more field in hosts' reports to their scheduler (chosen) | No new message. A poll costs one call to each gateway, store, shard and scheduler. |

A host reports only when its load or its versions change, so the bytes that it receives during a long run appear late,
in one step. That is the price of sending no message for the dashboard's sake.

The endpoint returns totals by node and the page takes the differences. Summing first would be smaller, but one restarted
or silent node would make the sum fall and the rates wrong. The browser test restarts a store for that reason.

Start latency was first recorded with the result. In a sale, whose handlers all stay running, the chart would have
been empty until the sale was over. The leader now records it when the host acknowledges the release.

## The page

It is plain modules with SVG charts and one element for each host, so the Go build needs no JavaScript toolchain and the
content security policy allows nothing but the gateway. Looking at the first screenshot with 2,000 hosts showed two
faults that the assertions had passed: "1,000 MB" in place of "1 GB", and receiving hosts that could hardly be told
from cold ones, because an idle tile is dim. Those now have an outline.

## One state

The first page said "Live" whenever its own queries were answered. It stayed green while a function failed every call,
while every host was dead, and while gateways were down, because a dead member leaves the view and is no longer queried.
Without a quorum it summed no answers into 0 unfinished invocations. `burst status` had its own collector and rules.

Now the overview runs the status collector with a few more queries, and the pure package `health` decides the state.
The page decides nothing. Sharing the collector raised the overview's timeout from 0.8 s to 2 s, so a silent node halves
the sampling rate; with two timeouts, the two views would disagree about a slow node.

| Where a down node is remembered | Verdict |
| --- | --- |
| The page | That was the first design. It forgot after 60 s and on a reload, and knew only hosts. |
| The gateway | Gateways would disagree, and forget at a restart. |
| The catalog's table of node names (chosen) | It already had every name. The end of an epoch now also saves the member, from cluster version 2. |

Every store answers from its own replica and the newest revision wins, because the list matters most without a quorum.
Names never expire: a timer would turn a lost machine green again. The price is `burst forget`, also for the names that
an upgraded cluster retired earlier.

The first rules looked only at nodes and function errors, and a cluster that refused most requests was healthy. The
page's differences cannot help `burst status`, which takes one sample, so gateways count the last minute's decisions.

A wrong guess: that a host's share of 0 means that it has nothing. Hosts measured only versions that they filled, so a
real cluster showed 0% on hosts that had just run the function, while the simulated fleet looked right. Hosts now
measure open versions too, and the page says "some" until they have.

Rows are keyed by function and keep their order under the pointer. Reusing buttons by index had kept the element but
changed its function between press and release.

During the run below, 20 overviews took 16 to 40 ms (median 27 ms) and had 6 kB each, on a 32-core machine with a load
average of about 55.

`docs/dashboard.png` is a real run: `burst bench burst` with 1,500 starts in 60 s on 12 hosts on one machine, and one
host killed.
