package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Snapshot modes, from the fastest start to the slowest. See docs/snapshots.md.
const (
	SnapshotFull  = "full"
	SnapshotEarly = "early"
	SnapshotExec  = "exec"
)

// Defaults and limits of a FunctionConfig.
const (
	DefaultMemoryMB = 1024
	MinMemoryMB     = 16
	MaxMemoryMB     = 64 << 10
	DefaultTimeout  = 30 * time.Second
	MaxTimeout      = 15 * time.Minute

	// The delay before a retry doubles each time, up to MaxAsyncRetryDelay. The defaults are Lambda's.
	DefaultAsyncRetries    = 2
	MaxAsyncRetries        = 16
	DefaultAsyncRetryDelay = time.Minute
	MaxAsyncRetryDelay     = time.Hour

	// MaxCallChainLength bounds the invocations that call one another in turn, as Lambda bounds a loop.
	MaxCallChainLength = 16

	MaxEnvBytes        = 64 << 10
	MaxEgressCount     = 64
	MaxCalleeCount     = 64
	MaxWarmupEvents    = 32
	MaxAcceptedSites   = 64
	MaxCallSiteBytes   = 512
	MaxDeploySpecBytes = 16 << 20
	MaxHandlerBytes    = 1024
	// MaxEgressAddressBytes fits the longest DNS name, with its final dot, and a port.
	MaxEgressAddressBytes = 254 + len(":65535")
)

// Names of the parts of a deploy request. PartSpec is followed by one of the others, unless the cluster pulls an image.
const (
	PartSpec = "spec"
	// PartBundle has a whole root file system.
	PartBundle = "bundle"
	// PartPackage has the files that are added to one of the cluster's runtimes, as a zip file or a bundle.
	PartPackage = "package"
)

// FunctionConfig holds the settings of a version.
type FunctionConfig struct {
	// Runtime names one of the cluster's runtimes. With an image or a PartBundle, only its language counts.
	Runtime string `json:"runtime"`
	// Image is a name in a registry. In the description of a version it has a digest.
	Image   string `json:"image,omitempty"`
	Handler string `json:"handler,omitempty"`
	// Port is set for an HTTP server. Handler then has the interpreter's arguments, if the package has no bootstrap.
	Port uint16 `json:"port,omitempty"`
	// MemoryMB and TimeoutMs take their defaults when zero.
	MemoryMB  uint32 `json:"memory_mb,omitempty"`
	TimeoutMs uint32 `json:"timeout_ms,omitempty"`
	// MaxConcurrency is a cluster-wide cap on sandboxes, and on the unfinished invocations that are not queued, suspended or
	// waiting for a retry; zero means none.
	MaxConcurrency uint32 `json:"max_concurrency,omitempty"`
	// ReservedConcurrency is the number of slots that no other function may take.
	ReservedConcurrency uint32   `json:"reserved_concurrency,omitempty"`
	AllowEgress         []string `json:"allow_egress,omitempty"`
	// AllowInvoke names the functions that a handler may call.
	AllowInvoke []string `json:"allow_invoke,omitempty"`
	NoReuse     bool     `json:"no_reuse,omitempty"`
	NoPreseed   bool     `json:"no_preseed,omitempty"`
	// AsyncRetries is the number of further runs of an Event invocation whose handler fails, and AsyncRetryDelayMs
	// the time before the first of them. Nil and zero select the defaults.
	AsyncRetries      *uint32 `json:"async_retries,omitempty"`
	AsyncRetryDelayMs uint32  `json:"async_retry_delay_ms,omitempty"`
	// QueueTimeoutMs is how long a request beyond capacity waits in the queue. Zero refuses it.
	QueueTimeoutMs uint32 `json:"queue_timeout_ms,omitempty"`
	// MaxQueueAgeMs is the time from its due time after which a queued invocation expires. It and QueueQuotaBytes take their defaults when zero.
	MaxQueueAgeMs   uint32 `json:"max_queue_age_ms,omitempty"`
	QueueQuotaBytes uint64 `json:"queue_quota_bytes,omitempty"`
	// Schedule is a cron expression in UTC.
	Schedule string `json:"schedule,omitempty"`
	// URL is URLPublic, URLToken, or empty for a function without a URL.
	URL string `json:"url,omitempty"`
	// With CORSOrigins, the gateway answers CORS requests in place of the function.
	CORSOrigins     []string `json:"cors_origins,omitempty"`
	CORSCredentials bool     `json:"cors_credentials,omitempty"`
	// AcceptSharedRandom names the call sites whose random values may be the same in every
	// copy. Like the environment, it is stored with the snapshot, and the description of a version omits it.
	AcceptSharedRandom []string `json:"accept_shared_random,omitempty"`
	// Snapshot is the snapshot mode that the deploy must use. If it is empty, the deploy selects the fastest one that is safe.
	// It is stored as AcceptSharedRandom is; Version.SnapshotMode has the outcome.
	Snapshot string `json:"snapshot,omitempty"`
}

// DeploySpec is the first part of a deploy request.
type DeploySpec struct {
	FunctionConfig
	// Annotations are what Lambda's API reports and burst ignores, such as the role. An update keeps them.
	Annotations map[string]string `json:"-"`
	// NoPromote stages the version: it gets no traffic but that of its ID as a qualifier.
	NoPromote    bool                `json:"no_promote,omitempty"`
	Env          map[string]string   `json:"env,omitempty"`
	WarmupEvents [][]byte            `json:"warmup_events,omitempty"`
	PrimeEvents  [][]byte            `json:"prime_events,omitempty"`
	Credentials  RegistryCredentials `json:"registry_credentials,omitzero"`
}

// Normalize fills in defaults and checks every setting.
func (s *DeploySpec) Normalize() error {
	s.MemoryMB, s.TimeoutMs = cmp.Or(s.MemoryMB, DefaultMemoryMB), cmp.Or(s.TimeoutMs, uint32(DefaultTimeout.Milliseconds()))
	if s.Image != "" {
		s.Runtime = cmp.Or(s.Runtime, RuntimeProvided)
	}
	switch timeout, language := time.Duration(s.TimeoutMs)*time.Millisecond, GetRuntimeLanguage(s.Runtime); {
	case language == "":
		return ValidateRuntimeName(s.Runtime)
	case language != RuntimeProvided && s.Handler == "" && s.Port == 0:
		return fmt.Errorf("runtime %s needs a handler, such as app.handler", s.Runtime)
	case !slices.Contains([]string{"", SnapshotFull, SnapshotEarly, SnapshotExec}, s.Snapshot):
		return fmt.Errorf("snapshot mode %.40q must be full, early or exec", s.Snapshot)
	case s.Snapshot == SnapshotEarly && language != RuntimePython && language != RuntimeNodeJS:
		return fmt.Errorf("snapshot mode %s needs runtime python or nodejs; runtime %s has full and exec", s.Snapshot, s.Runtime)
	case len(s.Handler) > MaxHandlerBytes:
		return fmt.Errorf("handler %.80q has %d bytes, above the limit of %d", s.Handler, len(s.Handler), MaxHandlerBytes)
	case s.MemoryMB < MinMemoryMB || s.MemoryMB > MaxMemoryMB:
		return fmt.Errorf("memory %d MB must be between %d and %d", s.MemoryMB, MinMemoryMB, MaxMemoryMB)
	case timeout > MaxTimeout:
		return fmt.Errorf("timeout %s exceeds %s", timeout, MaxTimeout)
	case s.MaxConcurrency != 0 && s.ReservedConcurrency > s.MaxConcurrency:
		return fmt.Errorf("reserved concurrency %d exceeds the maximum concurrency %d", s.ReservedConcurrency, s.MaxConcurrency)
	case s.AsyncRetries != nil && *s.AsyncRetries > MaxAsyncRetries:
		return fmt.Errorf("%d asynchronous retries exceed the limit of %d", *s.AsyncRetries, MaxAsyncRetries)
	case int64(s.AsyncRetryDelayMs) > MaxAsyncRetryDelay.Milliseconds():
		return fmt.Errorf("asynchronous retry delay of %d ms exceeds %s", s.AsyncRetryDelayMs, MaxAsyncRetryDelay)
	}
	return cmp.Or(s.normalizeURL(), s.validateQueue(), validateImageReference(s.Image), s.validatePort(), validateEnv(s.Env),
		validateList("warm-up events", s.WarmupEvents, MaxWarmupEvents, validateWarmupEvent),
		validateList("prime events", s.PrimeEvents, MaxWarmupEvents, validateWarmupEvent),
		validateList("egress addresses", s.AllowEgress, MaxEgressCount, validateEgressAddress),
		validateList("functions to invoke", s.AllowInvoke, MaxCalleeCount, ValidateFunctionName),
		validateList("accepted call sites", s.AcceptSharedRandom, MaxAcceptedSites, validateCallSite))
}

func validateList[Item any](description string, items []Item, maxCount int, validate func(Item) error) error {
	if len(items) > maxCount {
		return fmt.Errorf("%d %s exceed the limit of %d", len(items), description, maxCount)
	}
	for _, item := range items {
		if err := validate(item); err != nil {
			return fmt.Errorf("%s: %w", description, err)
		}
	}
	return nil
}

func validateWarmupEvent(event []byte) error {
	if len(event) > MaxEventBytes {
		return fmt.Errorf("an event has %d bytes, above the limit of %d", len(event), MaxEventBytes)
	}
	return nil
}

func validateCallSite(site string) error {
	if !strings.ContainsFunc(site, unicode.IsLetter) || len(site) > MaxCallSiteBytes {
		return fmt.Errorf("%.80q must name a file or function in at most %d bytes", site, MaxCallSiteBytes)
	}
	return nil
}

func validateEgressAddress(address string) error {
	if len(address) > MaxEgressAddressBytes {
		return fmt.Errorf("%.80q has %d bytes, above the limit of %d", address, len(address), MaxEgressAddressBytes)
	}
	if _, _, _, err := SplitEgressAddress(address); err != nil {
		return fmt.Errorf("%q %w", address, err)
	}
	return nil
}

func validateEnv(env map[string]string) error {
	byteCount := 0
	for key, value := range env {
		if key == "" || strings.ContainsAny(key, "=\x00") || strings.Contains(value, "\x00") {
			return fmt.Errorf("environment variable %.80q needs a non-empty name without = and no NUL byte", key)
		}
		// JSON would replace the invalid bytes.
		if !utf8.ValidString(key) || !utf8.ValidString(value) {
			return fmt.Errorf("environment variable %.80q is not valid UTF-8", key)
		}
		byteCount += len(key) + len(value)
	}
	if byteCount > MaxEnvBytes {
		return fmt.Errorf("environment of %d bytes exceeds the limit of %d", byteCount, MaxEnvBytes)
	}
	return nil
}

// Version describes a deployed snapshot.
type Version struct {
	Function string `json:"function"`
	Version  string `json:"version"`
	// SnapshotMode is SnapshotFull, SnapshotEarly or SnapshotExec.
	SnapshotMode string `json:"snapshot_mode"`
	// SnapshotBytes counts memory and disk without all-zero pages.
	SnapshotBytes uint64 `json:"snapshot_bytes"`
	// StoredBytes counts the version's chunks as the origin stores them.
	StoredBytes     uint64 `json:"stored_bytes"`
	WorkingSetBytes uint64 `json:"working_set_bytes"`
	// NewBytes, in the response to a deploy, counts the stored bytes that the origin lacked.
	NewBytes *uint64 `json:"new_bytes,omitempty"`
	// Report is in the response to a deploy.
	Report *DeployReport `json:"report,omitempty"`
	// OriginReadBytes, in the response for one version, counts every byte that the origin sent for it.
	OriginReadBytes *uint64        `json:"origin_read_bytes,omitempty"`
	CreatedAt       time.Time      `json:"created_at"`
	Config          FunctionConfig `json:"config"`
	// IsStaged is set for a version that has never been current.
	IsStaged bool `json:"staged,omitempty"`
	// These three are set only in lists. Percent is the share of the invocations without a qualifier.
	Percent  float64  `json:"percent,omitempty"`
	Aliases  []string `json:"aliases,omitempty"`
	IsPaused bool     `json:"paused,omitempty"`
	// Activity is in a list that asks for it, if every store has answered.
	Activity *VersionActivity `json:"activity,omitempty"`
	// PreviousConfig, in a list of a function's versions, is what a rollback returns to if the last change has
	// kept the current version.
	PreviousConfig *FunctionConfig `json:"previous_config,omitempty"`
}

// RollbackRequest names the version to make current. Empty means the previous one.
type RollbackRequest struct {
	Version string `json:"version,omitempty"`
	// ExpectedVersion must be the current version. A request without a change ID needs it.
	ExpectedVersion string `json:"expected_version,omitempty"`
}
