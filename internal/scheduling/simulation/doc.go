// Package simulation runs package policy against modelled hosts, from a seed. It consists of tests:
//
//	go test ./internal/scheduling/simulation -run '^$' -bench . -benchtime 1x
//
// prints the comparison of placement strategies that journal/measured-placement.md quotes.
//
// A modelled host has cores, which restores, page faults, working sets and fills share, and one link. Senders, fault
// samples and the CPU time of stores and schedulers are not modelled. Only the measured_sale scenarios include commits,
// with the times of journal/onsale.md; the others compare strategies and do not predict a real cluster's latency.
package simulation
