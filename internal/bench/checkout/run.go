package checkout

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const (
	pollInterval = 10 * time.Millisecond
	// cpuWaitLead keeps the reads of every thread's files out of the step.
	cpuWaitLead = 200 * time.Millisecond
	// maxIdleConnectionCount keeps every connection of the generator open.
	maxIdleConnectionCount = 1 << 16
)

// Options configures MeasureCluster and MeasureFloor.
type Options struct {
	// Settings must have passed Validate.
	Settings Settings
	// ApplicationDirectory is the output of examples/checkout/build.sh.
	ApplicationDirectory string
	// DeployFlags are further flags of `burst deploy`, each as PACKAGE:FLAG.
	DeployFlags []string
	// Cluster and KillHost are needed by MeasureCluster only.
	Cluster  *localcluster.Cluster
	KillHost func(ctx context.Context, host api.Node) error
	// Progress receives messages for the user.
	Progress io.Writer
}

// trial is one pass of the orders, with a Redis and a provider of its own.
type trial struct {
	Options
	application application
	orders      []*order
	processes   processSet
	provider    *provider
	generator   generator
	// killedCPU is what a killed host had used.
	killedCPU cpuTimes
	// killedAt counts from the beginning of the step, and is zero without a crash. killedFirstRunCount belongs to that host.
	killedAt            time.Duration
	killedFirstRunCount int
}

// NewReport checks the application's directory, and returns a report without results.
func NewReport(options Options) (Report, error) {
	_, err := openApplication(options.ApplicationDirectory)
	return Report{Settings: options.Settings, Hardware: bench.DescribeHardware()}, err
}

// MeasureCluster deploys the functions and sends the orders. An error means that it could not; violations are in the result.
func MeasureCluster(ctx context.Context, options Options) (*Result, error) {
	var snapshotModes map[string]string
	result, err := runTrial(ctx, options, 0, func(t *trial) (err error) {
		for _, gateway := range options.Cluster.ClientConfig().Endpoints {
			t.generator.shopURLs = append(t.generator.shopURLs, gateway+"/fn/"+namePrefix+shop)
			t.generator.statusURLs = append(t.generator.statusURLs, gateway+"/fn/"+namePrefix+status)
		}
		fmt.Fprintln(options.Progress, "Deploying")
		snapshotModes, err = t.application.deployFunctions(ctx, options)
		return err
	})
	if err == nil {
		result.SnapshotModes = snapshotModes
	}
	return result, err
}

// MeasureFloor sends the same orders to the handlers as warm servers, without a fault or a bystander.
func MeasureFloor(ctx context.Context, options Options) (*Result, error) {
	options.Cluster, options.Settings.CrashFraction, options.Settings.BystanderRate = nil, 0, 0
	return runTrial(ctx, options, options.Settings.FloorWarmup, func(t *trial) error {
		fmt.Fprintln(options.Progress, "Starting the floor's servers")
		url, err := t.application.startServers(t.processes)
		t.generator.shopURLs = []string{url}
		return err
	})
}

func runTrial(ctx context.Context, options Options, warmup time.Duration, startApplication func(*trial) error) (_ *Result, err error) {
	t := &trial{Options: options, orders: scheduleOrders(options.Settings, warmup), processes: processSet{}, killedCPU: cpuTimes{}}
	defer t.processes.killProcesses()
	if t.application, err = openApplication(options.ApplicationDirectory); err != nil {
		return nil, err
	}
	if t.application.redisPort, err = t.processes.startRedis(ctx); err != nil {
		return nil, err
	}
	if t.provider, err = startProvider(t.application.directory, t.orders); err != nil {
		return nil, err
	}
	defer t.provider.server.Close()
	t.application.providerAddress, t.application.connectsPerCall = t.provider.address, options.Settings.ConnectsPerCall
	t.generator.retryCount = options.Settings.RetryCount
	t.generator.client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxIdleConnectionCount, DisableCompression: true}}
	defer t.generator.client.CloseIdleConnections()
	if err := startApplication(t); err != nil {
		return nil, err
	}

	t.generator.stepStart = time.Now().Add(warmup + options.Settings.LeadIn)
	fmt.Fprintf(options.Progress, "Sending %d orders; the step begins in %s\n", len(t.orders), warmup+options.Settings.LeadIn)
	usage, err := t.sendOrders(ctx)
	if err != nil {
		return nil, err
	}
	holders, err := readSeatHolders(ctx, t.application.redisPort)
	if err != nil {
		return nil, err
	}
	firstRunCount := t.killedFirstRunCount
	if t.Cluster != nil {
		firstRunCount += countFirstRuns(ctx, t.Cluster.ListNodes()...)
	}
	t.provider.mu.Lock()
	defer t.provider.mu.Unlock()
	result := summarizeTrial(t, holders, usage)
	result.FirstRunCount = firstRunCount
	return result, nil
}

// stepUsage is the CPU time from the beginning of the step until its last order has its answer and its ticket.
type stepUsage struct {
	cpu      cpuTimes
	duration time.Duration
	// cpuWait is the time for which the threads of each role were runnable without a CPU.
	cpuWait      cpuTimes
	utilizations []float64
}

func (t *trial) sendOrders(ctx context.Context) (usage stepUsage, err error) {
	var stepOrders, otherOrders sync.WaitGroup
	for _, o := range t.orders {
		if o.phase == phaseStep {
			stepOrders.Add(1)
		}
	}
	var observer errgroup.Group
	observer.Go(func() error {
		usage.utilizations = t.measureUtilizations(ctx)
		return nil
	})
	observer.Go(func() (err error) {
		probe.Sleep(ctx, time.Until(t.generator.stepStart.Add(-cpuWaitLead)))
		waitBefore := t.readCPUWait()
		probe.Sleep(ctx, time.Until(t.generator.stepStart))
		before := t.readCPU()
		if fraction := t.Settings.CrashFraction; fraction > 0 && probe.Sleep(ctx, time.Until(t.generator.stepStart.Add(time.Duration(fraction*float64(t.Settings.Duration))))) {
			err = t.killBusiestHost(ctx)
		}
		stepOrders.Wait()
		t.waitForTickets(ctx, func(o *order) bool { return o.phase == phaseStep })
		usage.cpu, usage.duration = t.readCPU().subtract(before), time.Since(t.generator.stepStart)
		usage.cpuWait = t.readCPUWait().subtract(waitBefore)
		return err
	})
	for _, o := range t.orders {
		probe.Sleep(ctx, time.Until(t.generator.stepStart.Add(o.sendAt)))
		if o.phase == phaseStep {
			go func() {
				defer stepOrders.Done()
				t.generator.sendOrder(ctx, o)
			}()
		} else {
			otherOrders.Go(func() { t.generator.sendOrder(ctx, o) })
		}
	}
	otherOrders.Wait()
	if err := observer.Wait(); err != nil {
		return usage, err
	}
	t.waitForTickets(ctx, func(o *order) bool { return o.phase != phaseStep && o.phase != phaseBystander })
	return usage, ctx.Err()
}

// waitForTickets waits for those of the selected orders that were sold. They must have their answers.
func (t *trial) waitForTickets(ctx context.Context, isSelected func(*order) bool) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for _, o := range t.orders {
		for isSelected(o) && o.statusCode == http.StatusOK && !t.provider.hasTicket(o) {
			if !probe.Sleep(ctx, pollInterval) {
				return
			}
		}
	}
}

func (t *trial) readCPU() cpuTimes {
	times := maps.Clone(t.killedCPU)
	times.addServers(t.processes)
	if t.Cluster != nil {
		for _, node := range t.Cluster.ListNodes() {
			times.addNode(node)
		}
	}
	return times
}

// readCPUWait lacks the threads that have exited.
func (t *trial) readCPUWait() cpuTimes {
	times := cpuTimes{}
	if t.Cluster != nil {
		for _, node := range t.Cluster.ListNodes() {
			times.addNodeWait(node)
		}
	}
	return times
}

func (t *trial) killBusiestHost(ctx context.Context) error {
	hosts := slices.DeleteFunc(t.Cluster.ListNodes(), func(node localcluster.Node) bool { return !node.HasRole(api.RoleHost) })
	host := slices.MaxFunc(hosts, func(a, b localcluster.Node) int { return len(a.ListDescendants()) - len(b.ListDescendants()) })
	t.killedCPU.addNode(host)
	t.killedFirstRunCount = countFirstRuns(ctx, host)
	t.killedAt = time.Since(t.generator.stepStart)
	fmt.Fprintln(t.Progress, "Killing", host.Name)
	return t.KillHost(ctx, api.Node{Name: host.Name})
}
