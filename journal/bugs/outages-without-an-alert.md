# A total outage, or a node that was cut off, raised no alert

An independent tester (a model) of the operator's tools found both, with a real Prometheus.

- With the stores partitioned from each other, 1,297 of 1,297 requests without an ID got 429 for 75 s, and no alert was pending. The gateway refuses those
  by itself, and the alert read only the stores' refusals.
- A store or host that was cut off raised nothing in 400 s. The alerts on nodes used `up`, and Prometheus still reached them.

## Fix

Each gateway collects the status about every 15 s and exports four gauges, on which five new alerts rest. A sixth reads the share of the gateways' own 429s, less
those of caps.

A gauge of each node's own health check was the other option. A store's check passes while it is cut off, and a node cannot know that its incoming
connections fail, whereas the status already covers every role and every direction. Collecting it during a scrape would have let one silent node add 2 s to each.
The gauges have roles and no names, because a gateway's `/metrics` needs no token.

`TestMetricsShowANodeThatIsCutOff`, `TestGaugesFollowTheStatus` and two cases in `packaging/alerts_test.yml` test it. Both of the tester's cases were rerun with
Prometheus: the partition fired `BurstGatewayCutOff` and `BurstMostInvocationsRefused`, and the isolated store fired `BurstStoreUnreachable`.

## Cost

One status for each gateway every 15 s, a fifteenth of what an open dashboard asks. A dead node now raises two alerts, one from its scrape and one from the status.
