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

`docs/dashboard.png` is a real run: `burst bench burst` with 1,900 starts in 25 s on 20 hosts on one machine, and one
host killed.
