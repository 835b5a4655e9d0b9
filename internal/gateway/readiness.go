package gateway

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// namedHostCount bounds the hosts that a readiness names.
const namedHostCount = 5

func (g *Gateway) getReadiness(_ http.ResponseWriter, r *http.Request) (any, error) {
	text := r.URL.Query().Get("concurrency")
	concurrency, err := strconv.ParseUint(text, 10, 32)
	if err != nil || concurrency == 0 {
		return nil, problem.New(http.StatusBadRequest, "concurrency is %.40q, but must be an integer from 1 to 4294967295", text)
	}
	list, err := g.catalog.ListVersions(r.Context(), &wire.VersionKey{Function: r.PathValue("function")})
	if err != nil {
		return nil, err
	}
	version := list.Versions[0]
	admission := admissionState{isPaused: list.Routings[version.Function].GetIsPaused()}
	ctx, cancel := context.WithTimeout(r.Context(), inspectTimeout)
	defer cancel()
	schedulers := g.Members.View().Schedulers()
	answers, errs := make([]*wire.Readiness, len(schedulers)), make([]error, len(schedulers))
	var calls sync.WaitGroup
	for index, scheduler := range schedulers {
		calls.Go(func() {
			answers[index], errs[index] = g.getSchedulerClient(scheduler).GetReadiness(ctx, &wire.ReadinessRequest{Version: version})
		})
	}
	calls.Go(func() { // Every shard knows the space of all stores. One that does not answer is a matter of the status.
		shardStatus, _ := g.newShardClient(1).GetShardStatus(ctx, &wire.ShardStatusRequest{Shard: 1, Function: version.Function})
		admission.spaceShortage = shardStatus.GetFunctionSpaceShortage()
	})
	calls.Wait()
	// Two schedulers can be active for one cell during a failover.
	hosts := map[string]*wire.HostReadiness{}
	for _, answer := range answers {
		admission.runCount += uint64(answer.GetBusyCount())
		for _, host := range answer.GetHosts() {
			hosts[host.Name] = host
		}
	}
	readiness := assessReadiness(version, concurrency, hosts, admission)
	for index, err := range errs {
		if err != nil && !readiness.Ready {
			readiness.Missing = append(readiness.Missing, fmt.Sprintf("scheduler %s did not describe its hosts: %v", schedulers[index].Name, err))
		}
	}
	return readiness, nil
}

// admissionState is what a shard checks before it asks for a slot.
type admissionState struct {
	isPaused bool
	// spaceShortage is empty unless new invocations are refused for it.
	spaceShortage string
	// runCount counts against the function's max concurrency.
	runCount uint64
}

func assessReadiness(version *wire.Version, concurrency uint64, hosts map[string]*wire.HostReadiness, admission admissionState) api.Readiness {
	readiness := api.Readiness{Version: hex.EncodeToString(version.Manifest), Missing: []string{}}
	var lackingNames []string
	var lackingSandboxCount uint64
	for _, name := range slices.SortedFunc(maps.Keys(hosts), compareNames) {
		if host := hosts[name]; host.StoredPermille == 1000 {
			readiness.Sandboxes, readiness.Hosts = readiness.Sandboxes+uint64(host.SandboxCount), readiness.Hosts+1
		} else if host.SandboxCount > 0 {
			lackingNames, lackingSandboxCount = append(lackingNames, name), lackingSandboxCount+uint64(host.SandboxCount)
		}
	}
	addMissing := func(format string, arguments ...any) {
		readiness.Missing = append(readiness.Missing, fmt.Sprintf(format, arguments...))
	}
	if total := readiness.Sandboxes + lackingSandboxCount; total < concurrency {
		addMissing("the hosts have free slots and memory for %d sandboxes, after what is kept for callees and other functions", total)
	}
	if readiness.Sandboxes < concurrency && len(lackingNames) > 0 {
		names := strings.Join(lackingNames[:min(len(lackingNames), namedHostCount)], ", ")
		if len(lackingNames) > namedHostCount {
			names += fmt.Sprintf(" and %d more", len(lackingNames)-namedHostCount)
		}
		cause := "hosts store it in the background, as far as their --cache-size allows"
		if version.GetConfig().GetNoPreseed() {
			cause = "it was deployed with --no-preseed"
		}
		addMissing("the version is not stored on %s, with room for %d sandboxes; %s", names, lackingSandboxCount, cause)
	}
	if limit := uint64(version.GetConfig().GetMaxConcurrency()); limit > 0 {
		remainingCount := limit - min(limit, admission.runCount)
		if readiness.Sandboxes = min(readiness.Sandboxes, remainingCount); limit < concurrency {
			addMissing("the function's --max-concurrency is %d", limit)
		} else if remainingCount < concurrency {
			addMissing("the function's --max-concurrency is %d, and %d runs are in progress", limit, admission.runCount)
		}
	}
	if admission.isPaused {
		readiness.Sandboxes = 0
		addMissing("the function is paused; run `burst resume %s`", version.Function)
	}
	if admission.spaceShortage != "" {
		readiness.Sandboxes = 0
		addMissing("new invocations are refused: %s", admission.spaceShortage)
	}
	readiness.Ready = readiness.Sandboxes >= concurrency
	return readiness
}
