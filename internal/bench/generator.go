package bench

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

const (
	// An accepted invocation without a result this long after its hold time counts as lost.
	resultTimeout = 2 * time.Minute
	// maxRefusalCount bounds the 429 responses after which a client that obeys retry-after gives up.
	maxRefusalCount     = 5
	transportRetryDelay = 20 * time.Millisecond
	// In an overload, every clientTimingStride-th invocation reads its result in a second request, so that
	// the client sees when it was accepted. A prime spreads these over the gateways.
	clientTimingStride  = 17
	maxReplayCount      = 2000
	parallelReplayCount = 16
	maxEvidenceCount    = 10
	// The runtime's timers can fire a millisecond late, so the last part of a wait uses nanosleep.
	preciseSleepThreshold = 2 * time.Millisecond
)

// target is a deployed function with the means to check its answers.
type target struct {
	name      string
	example   string
	versionID string
	oracle    *workload.Oracle
	// replacements check the answers of the versions that are deployed under load, by their seeds.
	replacements map[uint64]*workload.Oracle
	// replacementSeeds maps each such version's ID to the seed of its first answer.
	replacementSeeds sync.Map
}

// generator sends one part of the load and checks each answer.
type generator struct {
	settings report.Settings
	pool     *probe.Pool
	targets  []*target
	arrivals []arrival
	idPrefix string
	// start is the local time of offset zero; clockOffset is cluster time minus local time.
	start       time.Time
	clockOffset time.Duration
	// sharesClock is set when the hosts run on this machine, where no offset applies.
	sharesClock bool

	// Each arrival's goroutine writes only its own element.
	samples    []report.Sample
	resultCRCs []uint32

	sentCount, finishedCount, changedCount atomic.Int64

	evidenceMu sync.Mutex
	evidence   []string
}

// prepareOracles computes the pages that the answers need, so that checking a flat state is cheap under load.
func (g *generator) prepareOracles() {
	for _, arrival := range g.arrivals {
		g.targets[arrival.functionIndex].oracle.Prepare(arrival.event)
	}
}

// sendAll returns when every invocation has its outcome.
func (g *generator) sendAll(ctx context.Context) {
	g.samples, g.resultCRCs = make([]report.Sample, len(g.arrivals)), make([]uint32, len(g.arrivals))
	var invocations sync.WaitGroup
	defer invocations.Wait()
	for index, arrival := range g.arrivals {
		if !sleepUntil(ctx, g.start.Add(arrival.at)) {
			return
		}
		g.sentCount.Add(1)
		invocations.Go(func() {
			g.invoke(ctx, index)
			g.finishedCount.Add(1)
		})
	}
}

// sleepUntil reports whether ctx is still live.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	for remaining := time.Until(deadline); remaining > 0 && ctx.Err() == nil; remaining = time.Until(deadline) {
		if remaining > 2*preciseSleepThreshold {
			probe.Sleep(ctx, remaining-preciseSleepThreshold)
		} else {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil) // The loop resumes after a signal.
		}
	}
	return ctx.Err() == nil
}

func (g *generator) buildRequest(index int) probe.Request {
	arrival := g.arrivals[index]
	eventBytes := 0
	if arrival.class == report.ClassMain {
		eventBytes = g.settings.EventBytes
	}
	return probe.Request{
		Function: g.targets[arrival.functionIndex].name,
		ID:       g.idPrefix + strconv.Itoa(index),
		Event:    workload.EncodeEvent(arrival.event, eventBytes),
		Wait:     time.Duration(arrival.event.HoldMs)*time.Millisecond + resultTimeout/4,
	}
}

// invoke repeats one invocation under its ID until it has an outcome.
func (g *generator) invoke(ctx context.Context, index int) {
	arrival, sample, request := g.arrivals[index], &g.samples[index], g.buildRequest(index)
	scheduledAt := g.start.Add(arrival.at)
	*sample = report.Sample{
		Class: arrival.class, Example: g.targets[arrival.functionIndex].example, Scheduled: arrival.at,
		Hold: time.Duration(arrival.event.HoldMs+arrival.event.SpinMs) * time.Millisecond, Outcome: report.OutcomeUndecided,
	}
	ctx, cancel := context.WithTimeout(ctx, sample.Hold+resultTimeout)
	defer cancel()

	send, refusalCount, resultWait := g.pool.Submit, 0, request.Wait
	// In the national profile, a gateway that is lost must not take the news of an acceptance with it.
	if isOverload(g.settings) && index%clientTimingStride == 0 || g.settings.Profile == report.ProfileNational {
		request.Wait = 0
	}
	var response probe.Response
	var submittedAt time.Time
	for tryIndex := 0; ctx.Err() == nil; tryIndex++ {
		response = send(ctx, index+tryIndex, request)
		sample.Decision = max(sample.Decision, response.Decision)
		if request.Wait == 0 {
			sample.ClientDecision = max(sample.ClientDecision, response.Elapsed)
		}
		if sample.Outcome != report.OutcomeLost { // The later requests only read the result.
			submittedAt = response.SentAt
			sample.Submitted = cmp.Or(submittedAt, scheduledAt).Sub(scheduledAt)
			sample.Accepted = sample.Submitted + response.Decision
		}
		if tryIndex == 0 {
			sample.FirstStatus, sample.Lag = response.Status, cmp.Or(response.SentAt, scheduledAt).Sub(scheduledAt)
		}
		switch {
		case response.Status == http.StatusOK:
			sample.Finished = time.Since(scheduledAt)
			response.SentAt = submittedAt
			g.recordResult(index, request, response)
			return
		case response.Status == http.StatusAccepted:
			sample.Outcome, send, request.Wait = report.OutcomeLost, g.pool.Get, resultWait
		case response.Status == 0:
			probe.Sleep(ctx, transportRetryDelay)
		case !response.IsRefused() || !response.HasRetryAfter:
			cancel()
		case sample.Outcome == report.OutcomeLost:
			probe.Sleep(ctx, response.RetryAfter)
		default:
			sample.Outcome = report.OutcomeRefused
			if isOverload(g.settings) && arrival.class == report.ClassMain {
				if tryIndex >= g.settings.RetryCount {
					return
				}
				continue
			}
			if response.Status == http.StatusTooManyRequests {
				refusalCount++
			}
			if refusalCount == maxRefusalCount {
				return
			}
			probe.Sleep(ctx, response.RetryAfter)
		}
	}
	if sample.Outcome == report.OutcomeRefused && !response.IsRefused() {
		sample.Outcome = report.OutcomeUndecided
	}
	g.addEvidence(request, fmt.Errorf("no result; last response %d %.200s", response.Status, response.Body))
}

func (g *generator) recordResult(index int, request probe.Request, response probe.Response) {
	arrival, sample := g.arrivals[index], &g.samples[index]
	answer, err := g.targets[arrival.functionIndex].checkResult(request.ID, arrival.event, response)
	if err != nil {
		sample.Outcome = report.OutcomeWrong
		g.addEvidence(request, fmt.Errorf("on %s: %w", response.Host, err))
		return
	}
	scheduledAt := g.start.Add(arrival.at)
	scheduledOnHostNs := scheduledAt.UnixNano()
	if !g.sharesClock {
		scheduledOnHostNs += int64(g.clockOffset - response.HostClockOffset)
	}
	sample.Outcome, sample.Host, sample.Attempt, sample.Reused = report.OutcomeCorrect, response.Host, response.Attempt, response.Reused
	sample.Entered, sample.Returned = time.Duration(answer.EnteredNs-scheduledOnHostNs), time.Duration(answer.ReturnedNs-scheduledOnHostNs)
	sample.Start, sample.Work, sample.MajorFaults = sample.Entered, time.Duration(answer.WorkNs), int(answer.MajorFaults)
	sample.ReportedStart = response.SentAt.Sub(scheduledAt) + response.StartLatency
	if response.Attempt > 1 {
		// The first run's answer died with its host, so only the cluster knows when that run began.
		sample.Start = min(sample.Entered, sample.ReportedStart)
	}
	if g.targets[arrival.functionIndex].replacements != nil {
		sample.Version = response.Version
	}
	g.resultCRCs[index] = crc32.ChecksumIEEE(response.Body)
}

// checkResult requires the answer of exactly the version that the response names.
func (t *target) checkResult(invocationID string, event workload.Event, response probe.Response) (workload.Answer, error) {
	if response.FunctionError != "" {
		return workload.Answer{}, fmt.Errorf("function error %s: %.300s", response.FunctionError, response.Body)
	}
	answer, err := workload.DecodeAnswer(response.Body)
	if err != nil {
		return answer, err
	}
	oracle := t.oracle
	if response.Version != t.versionID {
		seed, _ := t.replacementSeeds.LoadOrStore(response.Version, answer.Seed)
		if oracle = t.replacements[seed.(uint64)]; oracle == nil {
			return answer, fmt.Errorf("expected version %s, actual %s with seed %d", t.versionID, response.Version, answer.Seed)
		}
	}
	return answer, oracle.Check(invocationID, event, answer)
}

// replayResults submits finished invocations again, through other gateways, and returns their
// count. It takes every rerun and an even sample of the rest.
func (g *generator) replayResults(ctx context.Context) int {
	var group errgroup.Group
	group.SetLimit(parallelReplayCount)
	replayCount, stride := 0, len(g.samples)/maxReplayCount+1
	for index, sample := range g.samples {
		if sample.Outcome == report.OutcomeCorrect && (index%stride == 0 || sample.Attempt > 1) {
			replayCount++
			group.Go(func() error {
				g.replayResult(ctx, index)
				return nil
			})
		}
	}
	_ = group.Wait()
	return replayCount
}

func (g *generator) replayResult(ctx context.Context, index int) {
	ctx, cancel := context.WithTimeout(ctx, resultTimeout)
	defer cancel()
	request := g.buildRequest(index)
	response := g.pool.Submit(ctx, index+1, request)
	for tryIndex := 2; (response.Status == 0 || response.Status == http.StatusServiceUnavailable) && probe.Sleep(ctx, transportRetryDelay); tryIndex++ {
		response = g.pool.Submit(ctx, index+tryIndex, request)
	}
	if response.Status != http.StatusOK || crc32.ChecksumIEEE(response.Body) != g.resultCRCs[index] {
		g.changedCount.Add(1)
		g.addEvidence(request, fmt.Errorf("a replay returned %d %.300s instead of the saved result", response.Status, response.Body))
	}
}

func (g *generator) addEvidence(request probe.Request, err error) {
	g.evidenceMu.Lock()
	defer g.evidenceMu.Unlock()
	if len(g.evidence) < maxEvidenceCount {
		g.evidence = append(g.evidence, fmt.Sprintf("%s/%s: %v", request.Function, request.ID, err))
	}
}
