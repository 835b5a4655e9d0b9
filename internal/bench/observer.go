package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

const (
	// baselineScrapeLead is the time before the main traffic at which the counters are read.
	baselineScrapeLead = 500 * time.Millisecond
	// overloadScrapeCount scrapes follow the memory during an overload.
	overloadScrapeCount  = 12
	parallelVersionCount = 32
)

// observer is the first part's work beside the load: scrapes, the host crash and the deploy.
type observer struct {
	options  Options
	cluster  *client.Client
	scraper  *scraper
	deployer *workload.Deployer
	// versions are those whose origin reads are still to be read. The first belongs to the function that is deployed under load.
	versions     []api.Version
	observations report.Observations
	failuresMu   sync.Mutex
}

// recordFailure notes err, if any, in the report. The load goes on, because its samples may be costly to repeat.
func (o *observer) recordFailure(err error) {
	o.failuresMu.Lock()
	defer o.failuresMu.Unlock()
	if err != nil {
		o.observations.Failures = append(o.observations.Failures, err.Error())
	}
}

// observeLoad returns after the last scheduled scrape and the deploy's acknowledgement.
func (o *observer) observeLoad(ctx context.Context, start time.Time) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { o.scrapeAndCrash(ctx, start) })
	tasks.Go(func() { o.observations.Probe = probeHosts(ctx, o.scraper.nodes, start, o.options.Settings.Duration) })
	if o.options.Settings.HasRelease {
		tasks.Go(func() { o.recordFailure(o.releaseUnderLoad(ctx, start)) })
	} else {
		tasks.Go(func() { o.recordFailure(o.deployUnderLoad(ctx, start)) })
	}
	if o.options.JoinHosts != nil {
		tasks.Go(func() { o.recordFailure(o.joinHosts(ctx, start)) })
	}
	if o.options.Settings.Profile == report.ProfileReplace && o.options.KillHost != nil {
		tasks.Go(func() { o.recordFailure(o.replaceHosts(ctx, start)) })
	}
}

func (o *observer) scrapeAndCrash(ctx context.Context, start time.Time) {
	settings := o.options.Settings
	offsets := []time.Duration{-baselineScrapeLead, max(settings.Duration, baselineScrapeLead)}
	if isOverload(settings) {
		for index := 1; index < overloadScrapeCount; index++ {
			offsets = append(offsets, settings.Duration*time.Duration(index)/overloadScrapeCount)
		}
	}
	hasCrash := o.options.KillHost != nil && settings.Profile != report.ProfileReplace
	if hasCrash {
		offsets = append(offsets, o.options.CrashAt)
	}
	slices.Sort(offsets)
	o.scraper.scrapeAll(ctx, stagesQuery)
	for _, offset := range slices.Compact(offsets) {
		if !sleepUntil(ctx, start.Add(offset)) {
			break
		}
		o.scraper.scrapeAll(ctx, metricsQuery)
		if hasCrash && offset == o.options.CrashAt {
			o.recordFailure(o.killBusiestHost(ctx, start))
		}
	}
}

func (o *observer) killBusiestHost(ctx context.Context, start time.Time) error {
	host, servedBytes, ok := o.scraper.findBusiestHost()
	if !ok {
		return errors.New("crash a host: no node has only the host role")
	}
	o.observations.Crash = &report.Crash{Host: host.Name, AtMs: report.ToMilliseconds(time.Since(start)), ServedBytes: servedBytes}
	if o.options.Settings.Profile == report.ProfileNational {
		o.observations.Crash = &report.Crash{Host: host.Zone, AtMs: o.observations.Crash.AtMs}
	}
	if err := o.options.KillHost(ctx, host); err != nil {
		return fmt.Errorf("kill %s: %w", o.observations.Crash.Host, err)
	}
	return nil
}

// replaceHosts spreads one kill of each host over the rest of the load.
func (o *observer) replaceHosts(ctx context.Context, start time.Time) error {
	hosts := slices.DeleteFunc(slices.Clone(o.scraper.nodes), func(node api.Node) bool { return !isOnlyHost(node) })
	for index, host := range hosts {
		sleepUntil(ctx, start.Add(o.spreadOverLoad(o.options.CrashAt, index, len(hosts))))
		if err := o.options.KillHost(ctx, host); err != nil {
			return fmt.Errorf("replace %s: %w", host.Name, err)
		}
	}
	return nil
}

// spreadOverLoad returns the offset of one of count events, evenly spaced from first to the end of the load.
func (o *observer) spreadOverLoad(first time.Duration, index, count int) time.Duration {
	return first + (o.options.Settings.Duration-first)*time.Duration(index)/time.Duration(count)
}

func (o *observer) deployUnderLoad(ctx context.Context, start time.Time) error {
	settings := o.options.Settings
	var durations []time.Duration
	currentID := o.versions[0].Version
	o.observations.ReplacedAtMs = map[string]float64{}
	for index, replacement := range listReplacements(settings) {
		sleepUntil(ctx, start.Add(o.spreadOverLoad(time.Duration(settings.DeployFraction*float64(settings.Duration)), index, settings.DeployCount)))
		if index > 0 {
			// The cluster retains only a few versions, so the oldest is read while it exists.
			use, err := o.readVersionUse(ctx, o.versions[0])
			if err != nil {
				return err
			}
			o.observations.Versions = append(o.observations.Versions, use)
			o.versions[0], o.versions = o.versions[len(o.versions)-1], o.versions[:len(o.versions)-1]
		}
		began := time.Since(start)
		version, err := o.deployer.Deploy(ctx, replacement)
		if err != nil {
			return err
		}
		acknowledged := time.Since(start)
		o.observations.ReplacedAtMs[currentID], currentID = report.ToMilliseconds(acknowledged), version.Version
		if durations = append(durations, acknowledged-began); index == 0 {
			o.observations.Deploy = &report.Deploy{BeganMs: report.ToMilliseconds(began), AcknowledgedMs: report.ToMilliseconds(acknowledged)}
		}
		o.versions = append(o.versions, version)
	}
	o.observations.DeployTime = report.Summarize(durations)
	return nil
}

// finish reads the final counters and each version's origin reads.
func (o *observer) finish(ctx context.Context, start time.Time) report.Observations {
	o.scraper.scrapeAll(ctx, stagesQuery)
	o.observations.Stages = o.scraper.summarizeStages()
	o.observations.Usage = o.scraper.summarizeUsage(start.Add(o.options.Settings.Duration * 2 / 3))
	uses := make([]report.VersionUse, len(o.versions))
	var group errgroup.Group
	group.SetLimit(parallelVersionCount)
	for index, version := range o.versions {
		group.Go(func() (err error) {
			uses[index], err = o.readVersionUse(ctx, version)
			return err
		})
	}
	o.recordFailure(group.Wait())
	o.observations.Versions = append(o.observations.Versions, uses...)
	return o.observations
}

// readVersionUse leaves out Options.EarlierOriginReads.
func (o *observer) readVersionUse(ctx context.Context, version api.Version) (report.VersionUse, error) {
	use, err := ReadVersionUse(ctx, o.cluster, version)
	// A count below the earlier one has started again from zero.
	if earlierBytes := o.options.EarlierOriginReads[version.Version]; earlierBytes <= use.OriginReadBytes {
		use.OriginReadBytes -= earlierBytes
	}
	return use, err
}

// ReadEarlierOriginReads returns a value for Options.EarlierOriginReads. Call it before the hosts' caches are emptied.
func ReadEarlierOriginReads(ctx context.Context, options Options) (map[string]uint64, error) {
	cluster, err := options.newClient()
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	_, versions, err := findTargets(ctx, cluster, options.Settings)
	byteCounts := map[string]uint64{}
	for _, version := range versions {
		use, err := ReadVersionUse(ctx, cluster, version)
		if err != nil {
			return nil, err
		}
		byteCounts[version.Version] = use.OriginReadBytes
	}
	return byteCounts, err
}

// ReadVersionUse returns the version's size and the origin's reads for it so far.
func ReadVersionUse(ctx context.Context, cluster *client.Client, version api.Version) (report.VersionUse, error) {
	detail, err := cluster.GetVersion(ctx, version.Function, version.Version)
	if err == nil && detail.OriginReadBytes == nil {
		err = errors.New("the response lacks origin_read_bytes")
	}
	if err != nil {
		return report.VersionUse{}, fmt.Errorf("read origin reads of %s: %w", version.Function, err)
	}
	return report.VersionUse{
		Function: version.Function, SnapshotBytes: detail.SnapshotBytes, StoredBytes: detail.StoredBytes, OriginReadBytes: *detail.OriginReadBytes,
	}, nil
}
