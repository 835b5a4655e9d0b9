// Package simulation runs package policy against modelled hosts, from a seed. It consists of tests:
//
//	go test ./internal/scheduler/simulation -run '^$' -bench . -benchtime 1x
//
// prints the comparison of placement strategies that journal/measured-placement.md quotes.
//
// A modelled host has two cores, which restores, page faults, working sets and fills share, and one link.
// Senders, fault samples, reserving ahead and the ledger's commit are not modelled, so the figures compare
// strategies and do not predict a real cluster's latency.
package simulation
