// Package report turns what a benchmark recorded into figures, verdicts on the promises and goals,
// text and a plot. It does no network I/O, so recordings from several machines merge into one report.
//
// All times in a recording are offsets from the start of the measured load, in cluster time.
package report

import (
	"encoding/gob"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
)

const formatVersion = 5

// Class separates the traffic that a profile reports on.
type Class string

// The classes of traffic.
const (
	// ClassMain is the measured load.
	ClassMain Class = "main"
	// ClassBackground is the traffic that already runs when the measured load begins.
	ClassBackground Class = "background"
	// ClassTail is the traffic to the rarely used functions.
	ClassTail Class = "tail"
	// ClassBystander is the traffic to the second function in the overload and compute profiles.
	ClassBystander Class = "bystander"
	// ClassRecovery is the traffic to the overloaded function after the overload.
	ClassRecovery Class = "recovery"
)

// Outcome is the final state of an invocation.
type Outcome uint8

// The outcomes.
const (
	// OutcomeRefused means that the last response was a refusal.
	OutcomeRefused Outcome = iota
	// OutcomeCorrect means that the result was the right answer.
	OutcomeCorrect
	// OutcomeWrong means a wrong answer, a function error or a version that does not match the answer.
	OutcomeWrong
	// OutcomeLost means that the invocation was accepted and had no result before the timeout.
	OutcomeLost
	// OutcomeUndecided means neither an acceptance nor a valid refusal.
	OutcomeUndecided
)

// Sample is one scheduled invocation with all its retries.
type Sample struct {
	Class Class
	// Example names the function's code.
	Example   string
	Scheduled time.Duration
	Hold      time.Duration
	Outcome   Outcome
	// FirstStatus is the HTTP status of the first try, or zero after a transport error.
	FirstStatus int
	// Decision is the longest time that a gateway took to accept or refuse one of the tries.
	Decision time.Duration

	// ClientDecision is the longest time from a try's last byte to its decision. It is zero for an invocation
	// that waited for its result, whose acceptance the client does not see.
	ClientDecision time.Duration

	// The following durations are measured from Scheduled.

	// Lag ends when the generator wrote the first try.
	Lag time.Duration
	// Submitted ends when it wrote the try that was accepted, and Accepted after that try's decision.
	Submitted, Accepted time.Duration
	// Start ends when a handler first received the event.
	Start time.Duration
	// ReportedStart is Start according to Burst-Start-Latency-Ms.
	ReportedStart time.Duration
	// Entered and Returned bound the run whose result was saved.
	Entered, Returned time.Duration
	// Finished ends when the result reached the generator.
	Finished time.Duration

	// Work and MajorFaults are what the handler measured until its hold began.
	Work        time.Duration
	MajorFaults int

	Host    string
	Attempt int
	Reused  bool
	// Version is the ID of the version that ran, if its function is deployed under load.
	Version string
}

// Settings describes a run. Every part of a run has the same settings.
type Settings struct {
	Profile          string        `json:"profile"`
	Seed             uint64        `json:"seed"`
	StartCount       int           `json:"starts"`
	Duration         time.Duration `json:"duration_ns"`
	Hold             time.Duration `json:"hold_ns"`
	LeadIn           time.Duration `json:"lead_in_ns"`
	StateMB          int           `json:"state_mb"`
	RunningCount     int           `json:"running_before"`
	EventBytes       int           `json:"event_bytes,omitempty"`
	WorkingSetMB     int           `json:"working_set_mb,omitempty"`
	VersionCount     int           `json:"versions,omitempty"`
	LargeTailCount   int           `json:"large_tail_versions,omitempty"`
	TailRate         int           `json:"tail_rate,omitempty"`
	Silence          time.Duration `json:"silence_ns,omitempty"`
	Spin             time.Duration `json:"spin_ns,omitempty"`
	Capacity         int           `json:"capacity,omitempty"`
	RetryCount       int           `json:"retries,omitempty"`
	DeployCount      int           `json:"deploys,omitempty"`
	JoiningHostCount int           `json:"joining_hosts,omitempty"`
	// HasRelease stages a version of the first function, and then makes it a canary, promotes it and rolls it back under load.
	HasRelease bool `json:"release,omitempty"`
	// DeployFraction is the part of Duration after which the first deploy under load begins. It is negative for the lead-in.
	DeployFraction float64 `json:"deploy_fraction,omitempty"`
	// Functions names the examples that the measured load calls. In the overload and compute profiles,
	// the first gets that load and the last is the second function.
	Functions []string `json:"functions"`
	// HasSearch says that one of Functions reads thousands of records.
	HasSearch bool `json:"search,omitempty"`
	Warmup    bool `json:"warmup_event"`
	Preseed   bool `json:"preseed"`
	Reuse     bool `json:"reuse"`
	LinkMbit  int  `json:"link_mbit"`
	// SlotCount is the sum of all hosts' slots.
	SlotCount int `json:"slots"`
}

// Crash describes the host that was killed. In the national profile, Host is the zone that was lost.
type Crash struct {
	Host string `json:"host"`
	// AtMs is the time just before the kill.
	AtMs float64 `json:"at_ms"`
	// ServedBytes is what the host had served to its peers since the measured load began.
	ServedBytes float64 `json:"served_bytes"`
	// IsSilent is set if no process was left to report the crash, so that it took a lease to detect.
	IsSilent bool `json:"silent,omitempty"`
}

// Deploy describes the first deploy under load.
type Deploy struct {
	BeganMs        float64 `json:"began_ms"`
	AcknowledgedMs float64 `json:"acknowledged_ms"`
}

// VersionUse compares the origin's reads for a version with its size.
type VersionUse struct {
	Function        string `json:"function"`
	SnapshotBytes   uint64 `json:"snapshot_bytes"`
	StoredBytes     uint64 `json:"stored_bytes"`
	OriginReadBytes uint64 `json:"origin_read_bytes"`
}

// GetOriginRatio returns the origin's reads as a multiple of the stored size.
func (v VersionUse) GetOriginRatio() float64 {
	return divide(float64(v.OriginReadBytes), float64(v.StoredBytes))
}

// Usage is what the nodes' counters show for the run.
type Usage struct {
	// NodeCounts gives the number of nodes with each role.
	NodeCounts map[string]int `json:"nodes"`
	// NodeCPUSeconds gives the CPU time of the node processes by role. It excludes sandboxes.
	NodeCPUSeconds map[string]float64 `json:"node_cpu_seconds"`
	// MachineCPUSeconds is the busy time of the whole machine less the generator's, for a local cluster.
	MachineCPUSeconds float64 `json:"machine_cpu_seconds,omitempty"`
	SentBytes         float64 `json:"sent_bytes"`
	PeerServedBytes   float64 `json:"peer_served_bytes"`
	HashFailureCount  float64 `json:"hash_failures"`
	// RemoteFaultCount faults needed a chunk from another node, and took RemoteFaultSeconds in all.
	// ForwardedFaultCount is the number of times that a host passed such a request on.
	RemoteFaultCount    float64 `json:"remote_faults"`
	RemoteFaultSeconds  float64 `json:"remote_fault_seconds"`
	ForwardedFaultCount float64 `json:"forwarded_faults"`
	// ImageFaultCount is the number of pages that the image file systems served on demand.
	ImageFaultCount float64 `json:"image_faults"`
	// CacheBytes is the size of the hosts' chunk caches at the end.
	CacheBytes float64 `json:"cache_bytes"`
	// LeadInSentBytes and LeadInCPUSeconds cover the time before the measured load.
	LeadInSentBytes  float64 `json:"lead_in_sent_bytes"`
	LeadInCPUSeconds float64 `json:"lead_in_cpu_seconds"`
	// BusiestLinkMbit is the highest rate, in either direction, between two consecutive scrapes.
	BusiestLinkMbit float64 `json:"busiest_link_mbit"`
	BusiestNode     string  `json:"busiest_node"`
	// MemoryGrowth is the highest ratio, over gateways and stores, of the peak resident memory in
	// the last third of the load to the peak before it.
	MemoryGrowth float64 `json:"memory_growth,omitempty"`
	// PeakResidentBytes gives the largest resident memory of one node, by role.
	PeakResidentBytes map[string]float64 `json:"peak_resident_bytes"`
}

// Stage summarizes one histogram of the nodes' stages. A percentile is the upper bound of its bucket, or the highest finite bound.
type Stage struct {
	Name              string  `json:"name"`
	Count             int     `json:"count"`
	MeanMs            float64 `json:"mean_ms"`
	P50BoundMs        float64 `json:"p50_bound_ms"`
	P99BoundMs        float64 `json:"p99_bound_ms"`
	SlowestNode       string  `json:"slowest_node"`
	SlowestNodeMeanMs float64 `json:"slowest_node_mean_ms"`
}

// Observations is what the first part of a run learns about the cluster as a whole.
type Observations struct {
	Crash   *Crash   `json:"crash,omitempty"`
	Deploy  *Deploy  `json:"deploy,omitempty"`
	Release *Release `json:"release,omitempty"`
	Join    *Join    `json:"join,omitempty"`
	// ReplacedAtMs gives, for each version that a deploy under load has replaced, the time of that deploy's acknowledgement.
	ReplacedAtMs map[string]float64 `json:"-"`
	// DeployTime covers every deploy under load.
	DeployTime Distribution `json:"deploy_time"`
	Usage      Usage        `json:"usage"`
	Stages     []Stage      `json:"stages"`
	// Probe is the time of a TCP handshake between the generator and a host during the measured load.
	Probe    Distribution `json:"tcp_probe"`
	Versions []VersionUse `json:"-"`
	// Failures holds the errors of the kills, the deploys and the reads of Versions.
	Failures []string `json:"failures,omitempty"`
}

// Generator describes the process that sent one part of the load.
type Generator struct {
	// Part counts from 1.
	Part       int     `json:"part"`
	PartCount  int     `json:"part_count"`
	Hardware   string  `json:"hardware"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// ClockErrorMs bounds the error of the generator's estimate of cluster time.
	ClockErrorMs float64 `json:"clock_error_ms"`
}

// Recording is everything that one part of a run saw.
type Recording struct {
	FormatVersion int
	Settings      Settings
	StartUnixNs   int64
	Generator     Generator
	Observations  Observations
	Samples       []Sample
	// ReplayCount finished invocations were submitted again; ChangedCount of them gave another result.
	ReplayCount, ChangedCount int
	// Evidence describes the first few failures.
	Evidence []string
}

// SetOutsideCrash notes a host's crash at the given cluster time. isSilent is Crash.IsSilent.
func (r *Recording) SetOutsideCrash(at time.Time, isSilent bool) {
	r.Observations.Crash = &Crash{Host: "outside fault", IsSilent: isSilent, AtMs: ToMilliseconds(at.Sub(time.Unix(0, r.StartUnixNs)))}
}

// Write encodes the recording.
func (r Recording) Write(w io.Writer) error {
	r.FormatVersion = formatVersion
	compressor, err := zstd.NewWriter(w)
	if err != nil {
		return err
	}
	if err := gob.NewEncoder(compressor).Encode(r); err != nil {
		return fmt.Errorf("write recording: %w", err)
	}
	return compressor.Close()
}

// ReadRecording decodes what Recording.Write wrote.
func ReadRecording(r io.Reader) (Recording, error) {
	var recording Recording
	decompressor, err := zstd.NewReader(r)
	if err != nil {
		return recording, err
	}
	defer decompressor.Close()
	if err := gob.NewDecoder(decompressor).Decode(&recording); err != nil {
		return recording, fmt.Errorf("not a benchmark recording: %w", err)
	}
	if recording.FormatVersion != formatVersion {
		return recording, fmt.Errorf("recording has format version %d, expected %d", recording.FormatVersion, formatVersion)
	}
	return recording, nil
}

// sortParts orders the recordings by part and checks that they are all the parts of one run.
func sortParts(recordings []Recording) error {
	slices.SortFunc(recordings, func(a, b Recording) int { return a.Generator.Part - b.Generator.Part })
	first := recordings[0]
	for index, recording := range recordings {
		generator := recording.Generator
		if generator.PartCount != len(recordings) || generator.Part != index+1 {
			return fmt.Errorf("expected each of %d parts once, got part %d among %d recordings", generator.PartCount, generator.Part, len(recordings))
		}
		if recording.Settings.Seed != first.Settings.Seed || recording.StartUnixNs != first.StartUnixNs {
			return fmt.Errorf("part %d has another seed or start time than part 1", generator.Part)
		}
	}
	return nil
}
