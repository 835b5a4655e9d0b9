package verify

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	// propagationDelay lets a change that has taken effect become visible.
	propagationDelay = time.Second
	// A scheduled prewarm runs prewarmLeadTime before its time, and the trial's runs after prewarmDelay.
	prewarmLeadTime = time.Minute
	prewarmDelay    = 3 * time.Second
)

var changeScenarios = []struct {
	name string
	run  func(*changeTrial, context.Context) error
}{
	{"deploy", (*changeTrial).supersedeDeploy},
	{"rollback", (*changeTrial).supersedeRollback},
	{"delete", (*changeTrial).supersedeDelete},
	{"prewarm", (*changeTrial).supersedePrewarm},
	{"drain", (*changeTrial).supersedeDrain},
}

// listChangeActions returns every fault of an administrative request as MODE-CHANGE.
func listChangeActions() []string {
	actions := []string{modeStall + "-deploy"}
	for _, scenario := range changeScenarios {
		for _, mode := range []string{modeDelay, modeAbandon, modeRepeat} {
			actions = append(actions, mode+"-"+scenario.name)
		}
	}
	return actions
}

// changeTrial makes one change through a faulty proxy, has a later change acknowledged, lets the
// proxy deliver the earlier one, and reads the state. It uses a function of its own.
type changeTrial struct {
	*runState
	fault    *plannedFault
	mode     string
	proxy    *changeProxy
	client   *client.Client
	deployer *workload.Deployer
	function string
	outcome  history.ChangeOutcome
}

func (s *runState) injectChangeFault(ctx context.Context, fault *plannedFault) (err error) {
	ctx, cancel := context.WithTimeout(ctx, deployTimeout)
	defer cancel()
	mode, name, _ := strings.Cut(fault.Action, "-")
	t := &changeTrial{
		runState: s, fault: fault, mode: mode, proxy: newChangeProxy(ctx),
		function: fmt.Sprintf("verify-%s-change-%d", s.runName, fault.Began.Milliseconds()),
	}
	config := s.options.ClientConfig
	config.HTTPClient = &http.Client{Transport: t.proxy}
	if t.client, err = client.New(config); err != nil {
		return err
	}
	defer t.client.Close()
	if t.deployer, err = workload.NewDeployer(t.client); err != nil {
		return err
	}
	defer t.deployer.Close()
	for _, scenario := range changeScenarios {
		if scenario.name == name {
			err = scenario.run(t, ctx)
		}
	}
	if err == nil && !fault.IsSkipped {
		fault.Change = &t.outcome
	}
	return errors.Join(err, ignoreNotFound(t.client.DeleteFunction(ctx, t.function)))
}

func ignoreNotFound(err error) error {
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Status == http.StatusNotFound {
		return nil
	}
	return err
}

// makeEarlierChange runs call while the proxy is faulty.
func (t *changeTrial) makeEarlierChange(call func() error) {
	t.proxy.mode = t.mode
	if err := call(); err != nil && t.mode != modeAbandon {
		t.outcome.RetryError = err.Error()
	}
	t.proxy.mode = ""
}

// deliverAndRead delivers the held request, and reads the state no sooner than readAt. A gateway's
// view may lag, so a state other than the expected one is read again for statusTimeout.
func (t *changeTrial) deliverAndRead(ctx context.Context, expected string, readAt time.Time, read func(context.Context) (string, error)) (err error) {
	if t.proxy.deliver == nil {
		return fmt.Errorf("the earlier change never reached the proxy: %s", t.outcome.RetryError)
	}
	t.outcome.ExpectedState = expected
	if t.outcome.LateStatus, err = t.proxy.deliver(); err != nil {
		return fmt.Errorf("deliver the held request: %w", err)
	}
	probe.Sleep(ctx, max(propagationDelay, time.Until(readAt)))
	for deadline := time.Now().Add(statusTimeout); ; {
		t.outcome.ActualState, err = read(ctx)
		if err == nil && t.outcome.ActualState == expected || time.Now().After(deadline) || !probe.Sleep(ctx, 5*retryDelay) {
			return err
		}
	}
}

// deploy makes a version with new state that no host holds.
func (t *changeTrial) deploy(ctx context.Context) (api.Version, error) {
	return t.deployer.Deploy(ctx, workload.Function{
		Name: t.function, Example: examples.SeatHold, Seed: t.fault.random.Uint64(), StateMB: 1, Timeout: functionTimeout, NoPreseed: true,
	})
}

// listVersionIDs returns none for a deleted function.
func (t *changeTrial) listVersionIDs(ctx context.Context) (ids []string, err error) {
	versions, err := t.client.ListVersions(ctx, t.function)
	for _, version := range versions {
		ids = append(ids, version.Version)
	}
	return ids, ignoreNotFound(err)
}

// checkFunction delivers the held request after a change that made current the function's version,
// or deleted it if current is empty. Neither the list of versions nor the version that runs may change.
func (t *changeTrial) checkFunction(ctx context.Context, current api.Version) error {
	describe := func(ctx context.Context, runningID string) (string, error) {
		ids, err := t.listVersionIDs(ctx)
		return fmt.Sprintf("runs version %.12q of %.12q", runningID, ids), err
	}
	expected, err := describe(ctx, current.Version)
	if err != nil {
		return err
	}
	return t.deliverAndRead(ctx, expected, time.Now(), func(ctx context.Context) (string, error) {
		invocation, err := t.client.Invoke(ctx, client.Request{Function: t.function, Event: []byte("{}")})
		if err == nil {
			return describe(ctx, invocation.Version)
		} else if ignoreNotFound(err) == nil {
			return describe(ctx, "")
		}
		return "", err
	})
}

func (t *changeTrial) supersedeDeploy(ctx context.Context) error {
	first, err := t.deploy(ctx)
	if err != nil {
		return err
	}
	t.makeEarlierChange(func() error {
		_, err := t.deploy(ctx)
		return err
	})
	ids, err := t.listVersionIDs(ctx)
	if err != nil {
		return err
	}
	t.outcome.AddedVersionCount = len(ids) - 1
	var current api.Version
	switch t.fault.random.IntN(3) {
	case 0:
		current, err = t.deploy(ctx)
	case 1:
		current, err = t.client.Rollback(ctx, t.function, first.Version)
	default:
		err = t.client.DeleteFunction(ctx, t.function)
	}
	if err != nil {
		return err
	}
	return t.checkFunction(ctx, current)
}

func (t *changeTrial) supersedeRollback(ctx context.Context) error {
	_, firstErr := t.deploy(ctx)
	second, secondErr := t.deploy(ctx)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return err
	}
	t.makeEarlierChange(func() error {
		_, err := t.client.Rollback(ctx, t.function, "")
		return err
	})
	if _, err := t.client.Rollback(ctx, t.function, second.Version); err != nil {
		return err
	}
	return t.checkFunction(ctx, second)
}

func (t *changeTrial) supersedeDelete(ctx context.Context) error {
	if _, err := t.deploy(ctx); err != nil {
		return err
	}
	t.makeEarlierChange(func() error { return t.client.DeleteFunction(ctx, t.function) })
	current, err := t.deploy(ctx)
	if err != nil {
		return err
	}
	return t.checkFunction(ctx, current)
}

// supersedePrewarm cancels a scheduled prewarm. If that runs anyway, hosts read the version from the origin.
func (t *changeTrial) supersedePrewarm(ctx context.Context) error {
	version, err := t.deploy(ctx)
	if err != nil {
		return err
	}
	read := func(ctx context.Context) (string, error) {
		version, err := t.client.GetVersion(ctx, t.function, version.Version)
		if err != nil {
			return "", err
		}
		return fmt.Sprintf("hosts have read %d bytes", *version.OriginReadBytes), nil
	}
	expected, err := read(ctx)
	if err != nil {
		return err
	}
	dueAt := time.Now().Add(prewarmDelay)
	t.makeEarlierChange(func() error {
		// One sandbox for each host, since the host that built the version may still hold it.
		request := api.PrewarmRequest{Concurrency: uint32(len(t.options.Cluster.NodeNames(api.RoleHost))), At: dueAt.Add(prewarmLeadTime), HoldMs: 1000}
		_, err := t.client.Prewarm(ctx, t.function, request)
		return err
	})
	if _, err := t.client.Prewarm(ctx, t.function, api.PrewarmRequest{}); err != nil {
		return err
	}
	t.fault.IsSkipped = time.Now().After(dueAt) // The prewarm may rightly have run.
	return t.deliverAndRead(ctx, expected, dueAt.Add(2*propagationDelay), read)
}

func (t *changeTrial) supersedeDrain(ctx context.Context) error {
	hosts := t.options.Cluster.NodeNames(api.RoleHost)
	host := hosts[t.fault.random.IntN(len(hosts))]
	t.makeEarlierChange(func() error { return t.client.SetDraining(ctx, host, true) })
	if err := t.client.SetDraining(ctx, host, false); err != nil {
		return err
	}
	describe := func(isDraining bool) string { return fmt.Sprintf("%s is draining: %t", host, isDraining) }
	err := t.deliverAndRead(ctx, describe(false), time.Now(), func(ctx context.Context) (string, error) {
		status, err := t.client.GetStatus(ctx)
		return describe(slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Name == host && node.Draining })), err
	})
	return errors.Join(err, t.client.SetDraining(ctx, host, false))
}
