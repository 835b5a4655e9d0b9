// Package simulation runs package policy against modelled hosts, from a seed. It consists of tests:
//
//	go test ./internal/scheduling/simulation -run '^$' -bench . -benchtime 1x
//
// prints the comparison of placement strategies that journal/measured-placement.md quotes, and the sales of
// journal/placement-in-the-sale.md.
//
// The hosts of a modelled machine share its link and its cores, of which other tenants may take a part. Restores, page faults,
// working sets and fills use both. The origin, the disk, fault samples and the CPU time of stores and schedulers are not
// modelled. Only the sales include commits, with fitted times, so the model compares policies and predicts no cluster's latency.
package simulation
