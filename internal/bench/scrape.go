package bench

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/report"
)

const (
	metricSent            = "burst_link_sent_bytes_total"
	metricReceived        = "burst_link_received_bytes_total"
	metricServed          = "burst_chunk_served_bytes_total"
	metricHashFailures    = "burst_chunk_hash_failures_total"
	metricRemoteFaults    = "burst_chunk_fault_seconds"
	metricForwardedFaults = "burst_chunk_forwarded_faults_total"
	metricImageFaults     = "burst_image_fault_seconds"
	metricCacheBytes      = "burst_chunk_cache_bytes"
	metricCPU             = "process_cpu_seconds_total"
	metricResident        = "process_resident_memory_bytes"

	parallelScrapeCount = 256
	scrapeTimeout       = 2 * time.Second
)

// metricsQuery asks a node for only these metrics, which keeps a scrape of thousands of nodes short.
var metricsQuery = url.Values{"name[]": {
	metricSent, metricReceived, metricServed, metricHashFailures, metricRemoteFaults, metricForwardedFaults, metricImageFaults,
	metricCacheBytes, metricCPU, metricResident,
}}.Encode()

// stagesQuery adds many times as many lines, so no scrape during the measured load has it.
var stagesQuery = metricsQuery + "&" + url.Values{"name[]": slices.Sorted(maps.Keys(stageMetricRoles))}.Encode()

// reading is one node's metrics at one time, each summed over its labels. A histogram's name stands for
// its count, and its sum has the suffix _sum.
type reading struct {
	at     time.Time
	values map[string]float64
	// stages is nil unless the scrape had stagesQuery.
	stages map[string]histogram
}

// scraper collects the nodes' metrics. It is not safe for concurrent use.
type scraper struct {
	nodes      []api.Node
	httpClient *http.Client
	// readings holds each node's successful scrapes, oldest first.
	readings [][]reading
}

func newScraper(nodes []api.Node) *scraper {
	return &scraper{
		nodes:      nodes,
		httpClient: &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: scrapeTimeout},
		readings:   make([][]reading, len(nodes)),
	}
}

// scrapeAll adds a reading for every node that answers. Nodes are expected to die during a run.
func (s *scraper) scrapeAll(ctx context.Context, query string) {
	var group errgroup.Group
	group.SetLimit(parallelScrapeCount)
	for index, node := range s.nodes {
		group.Go(func() error {
			if current, err := s.scrapeNode(ctx, node, query); err == nil && len(current.values) > 0 {
				s.readings[index] = append(s.readings[index], current)
			}
			return nil
		})
	}
	_ = group.Wait()
}

func (s *scraper) scrapeNode(ctx context.Context, node api.Node, query string) (reading, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/metrics?"+query, nil)
	if err != nil {
		return reading{}, err
	}
	response, err := s.httpClient.Do(request)
	if err != nil {
		return reading{}, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	values := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
			values[name+"_sum"] += metric.GetHistogram().GetSampleSum()
		}
	}
	current := reading{at: time.Now(), values: values}
	if query == stagesQuery {
		current.stages = parseStages(families)
	}
	return current, err
}

// getIncrease returns the growth of a counter over readings, allowing for restarts of the node.
func getIncrease(readings []reading, name string) float64 {
	var increase float64
	for index := 1; index < len(readings); index++ {
		previous, current := readings[index-1].values[name], readings[index].values[name]
		if current < previous {
			previous = 0
		}
		increase += current - previous
	}
	return increase
}

// isOnlyHost reports whether killing node would stop no other role.
func isOnlyHost(node api.Node) bool { return slices.Equal(node.Roles, []string{api.RoleHost}) }

// findBusiestHost returns the node, among those that are only hosts, that served the most chunk
// bytes between its last two readings. It returns false if there is no such node.
func (s *scraper) findBusiestHost() (busiest api.Node, servedBytes float64, ok bool) {
	for index, node := range s.nodes {
		readings := s.readings[index]
		increase := getIncrease(readings[max(0, len(readings)-2):], metricServed)
		if isOnlyHost(node) && (!ok || increase > servedBytes) {
			busiest, servedBytes, ok = node, increase, true
		}
	}
	return busiest, servedBytes, ok
}

// summarizeUsage compares memory after lastThirdAt with memory before it.
func (s *scraper) summarizeUsage(lastThirdAt time.Time) report.Usage {
	usage := report.Usage{NodeCounts: map[string]int{}, NodeCPUSeconds: map[string]float64{}, PeakResidentBytes: map[string]float64{}}
	for index, node := range s.nodes {
		readings, roles := s.readings[index], strings.Join(node.Roles, "+")
		for _, role := range node.Roles {
			usage.NodeCounts[role]++
		}
		usage.NodeCPUSeconds[roles] += getIncrease(readings, metricCPU)
		usage.SentBytes += getIncrease(readings, metricSent)
		usage.RemoteFaultCount += getIncrease(readings, metricRemoteFaults)
		usage.RemoteFaultSeconds += getIncrease(readings, metricRemoteFaults+"_sum")
		usage.ForwardedFaultCount += getIncrease(readings, metricForwardedFaults)
		usage.ImageFaultCount += getIncrease(readings, metricImageFaults)
		usage.LeadInSentBytes += getIncrease(readings[:min(len(readings), 2)], metricSent)
		usage.LeadInCPUSeconds += getIncrease(readings[:min(len(readings), 2)], metricCPU)
		if len(readings) > 0 {
			usage.CacheBytes += readings[len(readings)-1].values[metricCacheBytes]
		}
		usage.HashFailureCount += getIncrease(readings, metricHashFailures)
		if slices.Contains(node.Roles, api.RoleHost) {
			usage.PeerServedBytes += getIncrease(readings, metricServed)
		}
		if mbit := getPeakLinkMbit(readings); mbit > usage.BusiestLinkMbit {
			usage.BusiestLinkMbit, usage.BusiestNode = mbit, node.Name
		}
		earlyPeak, peak := getPeakResidentBytes(readings, lastThirdAt)
		usage.PeakResidentBytes[roles] = max(usage.PeakResidentBytes[roles], peak)
		if earlyPeak > 0 && !slices.Contains(node.Roles, api.RoleHost) {
			usage.MemoryGrowth = max(usage.MemoryGrowth, peak/earlyPeak)
		}
	}
	return usage
}

func getPeakLinkMbit(readings []reading) float64 {
	var peakMbit float64
	for index := 1; index < len(readings); index++ {
		pair := readings[index-1 : index+1]
		byteCount := max(getIncrease(pair, metricSent), getIncrease(pair, metricReceived))
		peakMbit = max(peakMbit, byteCount*8/1e6/pair[1].at.Sub(pair[0].at).Seconds())
	}
	return peakMbit
}

func getPeakResidentBytes(readings []reading, splitAt time.Time) (peakBeforeSplit, peak float64) {
	for _, reading := range readings {
		peak = max(peak, reading.values[metricResident])
		if reading.at.Before(splitAt) {
			peakBeforeSplit = peak
		}
	}
	return peakBeforeSplit, peak
}
