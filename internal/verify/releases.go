package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	queuedPerRound = 8
	maxQueueDelay  = 500 * time.Millisecond
	releaseAlias   = "live"
	// roundInterval keeps the queue a small part of the load.
	roundInterval = time.Second
)

// releaseOperator repeats one round on a function with two versions: pause, fill the queue, cancel a part of it, repeat that
// cancellation, change the routing, resume, and read the results. It repeats each request until that is acknowledged.
type releaseOperator struct {
	*runState
	function string
	random   *rand.Rand
	// versions is indexed by the label that each returns.
	versions     [2]string
	currentLabel int
}

func newReleaseOperator(ctx context.Context, s *runState, witnessAddress string) (*releaseOperator, error) {
	o := &releaseOperator{runState: s, function: "verify-" + s.runName + "-queue", random: rand.New(rand.NewPCG(s.options.Seed, 0))}
	directory, err := writeOrdersPackage()
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	for label := range o.versions {
		deployment := client.Deployment{Function: o.function, Path: directory}
		deployment.Runtime, deployment.Handler, deployment.TimeoutMs = api.RuntimePython, "orders.report_label", uint32(functionTimeout.Milliseconds())
		deployment.Env = map[string]string{"WITNESS_ADDRESS": witnessAddress, "LABEL": strconv.Itoa(label)}
		deployment.AllowEgress, deployment.NoPromote = []string{witnessAddress}, label > 0
		version, err := s.cluster.Deploy(ctx, deployment)
		if err != nil {
			return nil, fmt.Errorf("deploy %s: %w", o.function, err)
		}
		o.versions[label] = version.Version
	}
	_, err = s.cluster.SetAlias(ctx, o.function, releaseAlias, o.versions[0])
	return o, err
}

// runRounds stops at the first round that fails, after which the function's state is unknown.
func (o *releaseOperator) runRounds(ctx, loadCtx context.Context) (all []*history.QueuedInvocation) {
	for isFirst := true; isFirst || probe.Sleep(loadCtx, roundInterval); isFirst = false {
		round := make([]*history.QueuedInvocation, queuedPerRound)
		for index := range round {
			round[index] = &history.QueuedInvocation{ID: fmt.Sprintf("%s-queued-%d", o.runName, len(all)+index)}
		}
		if err := o.runRound(ctx, round); err != nil {
			return append(all, &history.QueuedInvocation{Error: err.Error()})
		}
		all = append(all, round...)
	}
	return all
}

func (o *releaseOperator) runRound(ctx context.Context, round []*history.QueuedInvocation) (err error) {
	// repeat does nothing once a step has failed.
	repeat := func(description string, request func(context.Context) error) {
		if err == nil {
			err = repeatUntilAcknowledged(ctx, description, request)
		}
	}
	repeat("pause", func(ctx context.Context) error { return o.cluster.SetPaused(ctx, o.function, true) })
	cancelledQueueLength := o.random.IntN(queuedPerRound / 2)
	proxyCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	proxy := newChangeProxy(proxyCtx)
	defer proxy.CloseIdleConnections()
	for index, queued := range round {
		request := client.Request{Function: o.function, ID: queued.ID, Event: []byte("{}"), IsQueued: true, Delay: time.Duration(o.random.Int64N(int64(maxQueueDelay)))}
		if index%2 == 1 {
			request.Function = api.JoinQualifier(o.function, releaseAlias)
		}
		queued.EarliestStart, queued.IsCancelled = o.getElapsed()+request.Delay, index < cancelledQueueLength || o.random.IntN(4) == 0
		repeat("submit "+queued.ID, func(ctx context.Context) error {
			accepted, err := o.cluster.Submit(ctx, request, 0)
			if err == nil {
				queued.AcceptedVersion = accepted.Version
			}
			return err
		})
		if index+1 == cancelledQueueLength {
			repeat("cancel the queue", func(ctx context.Context) error { return o.cancelQueue(ctx, proxy) })
		} else if index >= cancelledQueueLength && queued.IsCancelled {
			repeat("cancel "+queued.ID, func(ctx context.Context) error { return o.cluster.Cancel(ctx, o.function, queued.ID) })
		}
	}
	if proxy.deliver != nil {
		defer time.AfterFunc(operatorRequestTimeout, cancel).Stop()
		_, _ = proxy.deliver() // Whatever its outcome, it must spare the later invocations.
	}

	otherLabel, aliased, percent := 1-o.currentLabel, o.versions[o.random.IntN(2)], []float64{0, 50, 100}[o.random.IntN(3)]
	repeat("promote", func(ctx context.Context) error {
		_, err := o.cluster.Promote(ctx, o.function, o.versions[otherLabel], percent)
		return err
	})
	repeat("set the alias", func(ctx context.Context) error {
		_, err := o.cluster.SetAlias(ctx, o.function, releaseAlias, aliased)
		return err
	})
	if percent == 100 {
		o.currentLabel = otherLabel
	}
	routed := []string{o.versions[o.currentLabel]}
	if percent == 50 {
		routed = o.versions[:]
	}

	resumeCall := o.getElapsed()
	repeat("resume", func(ctx context.Context) error { return o.cluster.SetPaused(ctx, o.function, false) })
	for index, queued := range round {
		queued.EarliestStart, queued.RoutedVersions = max(queued.EarliestStart, resumeCall), [][]string{routed, {aliased}}[index%2]
		repeat("read "+queued.ID, func(ctx context.Context) error { return o.readResult(ctx, queued) })
	}
	return err
}

// cancelQueue leaves a copy of its request in proxy, except in an upgrade, whose earlier release would cancel the queue again.
func (o *releaseOperator) cancelQueue(ctx context.Context, proxy *changeProxy) error {
	if proxy.deliver = nil; o.options.UpgradeBinary == "" {
		proxy.mode = modeCopy
	}
	config := o.options.ClientConfig
	config.HTTPClient = &http.Client{Transport: proxy}
	sender, err := client.New(config)
	if err != nil {
		return err
	}
	defer sender.Close()
	_, err = sender.CancelQueue(ctx, o.function, api.CancelRequest{})
	return err
}

func (o *releaseOperator) readResult(ctx context.Context, queued *history.QueuedInvocation) error {
	invocation, err := o.cluster.Get(ctx, o.function, queued.ID, requestWait)
	if err != nil {
		return err
	} else if !invocation.Completed {
		return fmt.Errorf("invocation %s is unfinished", queued.ID)
	}
	queued.Version, queued.FunctionError = invocation.Version, invocation.FunctionError
	for label, version := range o.versions {
		if string(invocation.Body) == strconv.Itoa(label) {
			queued.AnsweredVersion = version
		}
	}
	return nil
}

// operatorRequestTimeout ends a request to a paused gateway, and outlasts the preseeding of a promotion.
const operatorRequestTimeout = 15 * time.Second

func repeatUntilAcknowledged(ctx context.Context, description string, request func(context.Context) error) error {
	for deadline := time.Now().Add(2 * recoveryTimeout); ; {
		requestCtx, cancel := context.WithTimeout(ctx, operatorRequestTimeout)
		err := request(requestCtx)
		cancel()
		if err == nil {
			return nil
		} else if time.Now().After(deadline) || !probe.Sleep(ctx, retryDelay) {
			return fmt.Errorf("%s: %w", description, err)
		}
	}
}
