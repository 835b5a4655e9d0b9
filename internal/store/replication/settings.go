package replication

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// GetResultRetention returns the longest known Config.ResultRetention of the stores, so that one store's lower value
// deletes nothing. A store that is down counts with the value of its last connection to any running store.
func (g *Group) GetResultRetention() time.Duration {
	return time.Duration(g.replica.engine.resultRetention.Load())
}

// GetExpiryAge returns the age at which a result may be deleted. It is the result of GetResultRetention, or the
// longest duration while a store's value is unknown.
func (g *Group) GetExpiryAge() time.Duration {
	return time.Duration(g.replica.engine.expiryAge.Load())
}

// listResultRetentions returns the known values of the stores that are not removed, by name, and the names of the others.
func (e *engine) listResultRetentions() (retentions map[string]time.Duration, unknownNames []string) {
	retentions = map[string]time.Duration{}
	for _, entry := range e.directory.Entries {
		switch p := e.peers[getStoreID(entry.Name)]; {
		case !isExpected(entry):
		case entry.Name == e.config.Endpoint.Name():
			retentions[entry.Name] = e.config.ResultRetention
		case p != nil && p.resultRetention != nil:
			retentions[entry.Name] = *p.resultRetention
		default:
			unknownNames = append(unknownNames, entry.Name)
		}
	}
	return retentions, unknownNames
}

func (e *engine) updateResultRetention() {
	retentions, unknownNames := e.listResultRetentions()
	longest := e.config.ResultRetention
	for _, retention := range retentions {
		longest = max(longest, retention)
	}
	if e.resultRetention.Store(int64(longest)); len(unknownNames) > 0 {
		longest = math.MaxInt64
	}
	e.expiryAge.Store(int64(longest))
}

// exchangeResultRetentions raises the value of each peer without a link to those that the others report, and returns
// all values for this store's report.
func (e *engine) exchangeResultRetentions() map[uint64]int64 {
	retentions := map[uint64]int64{}
	for id, p := range e.peers {
		for _, other := range e.peers {
			reported, isKnown := other.report.GetResultRetentionsNs()[id]
			if isKnown && p.link == nil && (p.resultRetention == nil || *p.resultRetention < time.Duration(reported)) {
				p.resultRetention = new(time.Duration(max(reported, e.savedRetentions[id])))
			}
		}
		if p.resultRetention != nil {
			retentions[id] = int64(*p.resultRetention)
		}
	}
	e.saveRetentions(retentions)
	return retentions
}

// saveRetentions keeps the known values across a restart, after which the only report may come from a store that has missed a
// change. A saved value only raises a reported one, because the disk may have been rolled back.
func (e *engine) saveRetentions(known map[uint64]int64) {
	retentions := maps.Clone(known)
	for id, saved := range e.savedRetentions {
		if _, isKnown := known[id]; !isKnown && isExpected(findEntry(e.directory, id)) {
			retentions[id] = saved
		}
	}
	if !maps.Equal(retentions, e.savedRetentions) {
		e.savedRetentions = retentions
		e.queueWrite(&logWrite{key: retentionKey, value: mustMarshal(&wire.StoreReport{ResultRetentionsNs: retentions})})
	}
}

func readSavedRetentions(db *database) map[uint64]int64 {
	saved := &wire.StoreReport{}
	readMessage(db, retentionKey, saved)
	return saved.ResultRetentionsNs
}

// listOwnWarnings returns the warnings of this store's report.
func (e *engine) listOwnWarnings() []string {
	return slices.Concat(e.describeForeignCallers(), e.describeUnlistedStores(), e.describeSlowness())
}

// listWarnings describes what needs an operator but does not endanger a drain, with the remedy.
func (e *engine) listWarnings() (warnings []string) {
	var values []string
	retentions, unknownNames := e.listResultRetentions()
	for _, name := range unknownNames {
		warnings = append(warnings, fmt.Sprintf("no result expires, because no running store knows the --result-retention of %s. Start it, or drain it if it is gone for good", name))
	}
	isUniform := true
	for _, entry := range e.directory.Entries {
		warnings = append(warnings, e.getReport(getStoreID(entry.Name)).GetWarnings()...)
		if e.getReport(getStoreID(entry.Name)).GetHasUnverifiedRecords() {
			warnings = append(warnings, entry.Name+" is still verifying its results after its start")
		}
		if retention, isKnown := retentions[entry.Name]; isKnown {
			values = append(values, fmt.Sprintf("%s has %v", entry.Name, retention))
			isUniform = isUniform && int64(retention) == e.resultRetention.Load()
		}
	}
	if !isUniform {
		warnings = append(warnings, "the stores differ in --result-retention, and the longest holds: "+strings.Join(values, ", "))
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}

func (e *engine) reportRefusedCertificate(report *wire.StoreReport) {
	if err := e.config.Endpoint.GetCertificateError(); err != nil {
		report.HasRefusedCertificate = true
		report.Problems = append(report.Problems, fmt.Sprintf("%s keeps its previous certificate, and could not rejoin after a restart. "+
			"Install one of the cluster's authority and reload it: %v", e.config.Endpoint.Name(), strings.ToValidUTF8(err.Error(), "?")))
	}
}
