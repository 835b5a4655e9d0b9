package gateway

import (
	"cmp"
	"encoding/hex"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file converts a version and its settings between the types of api and wire.

func encodeSpec(function string, spec api.DeploySpec) *wire.BuildSpec {
	runtime, runtimeName := encodeRuntime(spec.FunctionConfig)
	return &wire.BuildSpec{
		Function: function, Env: spec.Env, WarmupEvents: spec.WarmupEvents, PrimeEvents: spec.PrimeEvents, AcceptSharedRandom: spec.AcceptSharedRandom, SnapshotMode: spec.Snapshot,
		Annotations: spec.Annotations,
		Config: &wire.FunctionConfig{
			Runtime: runtime, RuntimeName: runtimeName, Image: spec.Image, Port: uint32(spec.Port), Handler: spec.Handler, MemoryMb: spec.MemoryMB, TimeoutMs: spec.TimeoutMs,
			MaxConcurrency: spec.MaxConcurrency, AllowEgress: spec.AllowEgress, NoReuse: spec.NoReuse, NoPreseed: spec.NoPreseed,
			Url: encodeURL(spec.FunctionConfig, spec.HasURL()), DisabledUrl: encodeURL(spec.FunctionConfig, spec.URL == api.URLOff),
			ReservedConcurrency: spec.ReservedConcurrency,
			AsyncRetries:        spec.AsyncRetries, AsyncRetryDelayMs: spec.AsyncRetryDelayMs, AllowInvoke: spec.AllowInvoke,
			QueueTimeoutMs: spec.QueueTimeoutMs, MaxQueueAgeMs: spec.MaxQueueAgeMs, QueueQuotaBytes: spec.QueueQuotaBytes, Schedule: spec.Schedule,
		},
	}
}

// encodeRuntime makes a function a provided one unless the bootstrap of Python or Node.js runs it.
func encodeRuntime(config api.FunctionConfig) (runtime, runtimeName string) {
	if runtime = api.GetRuntimeLanguage(config.Runtime); runtime == api.RuntimeJava || config.Port != 0 {
		runtime = api.RuntimeProvided
	}
	if runtime != config.Runtime {
		runtimeName = config.Runtime
	}
	return runtime, runtimeName
}

func encodeURL(config api.FunctionConfig, isSet bool) *wire.FunctionURL {
	if !isSet {
		return nil
	}
	return &wire.FunctionURL{IsPublic: config.URL == api.URLPublic, CorsOrigins: config.CORSOrigins, CorsCredentials: config.CORSCredentials}
}

func describeVersion(version *wire.Version) api.Version {
	return api.Version{
		Function:        version.Function,
		Version:         hex.EncodeToString(version.Manifest),
		SnapshotMode:    cmp.Or(version.SnapshotMode, api.SnapshotFull),
		IsStaged:        version.IsStaged,
		SnapshotBytes:   version.SnapshotBytes,
		StoredBytes:     version.StoredBytes,
		WorkingSetBytes: version.WorkingSetBytes,
		CreatedAt:       time.UnixMilli(version.CreatedUnixMs).UTC(),
		Config:          describeConfig(cmp.Or(version.Config, &wire.FunctionConfig{})),
	}
}

func describeConfig(config *wire.FunctionConfig) api.FunctionConfig {
	url := cmp.Or(config.GetUrl(), config.GetDisabledUrl())
	return api.FunctionConfig{
		Runtime: cmp.Or(config.GetRuntimeName(), config.GetRuntime()), Image: config.GetImage(), Port: uint16(config.GetPort()), Handler: config.GetHandler(),
		MemoryMB: config.GetMemoryMb(), TimeoutMs: config.GetTimeoutMs(),
		MaxConcurrency: config.GetMaxConcurrency(), ReservedConcurrency: config.GetReservedConcurrency(), AllowEgress: config.GetAllowEgress(),
		NoReuse: config.GetNoReuse(), NoPreseed: config.GetNoPreseed(),
		AsyncRetries: config.AsyncRetries, AsyncRetryDelayMs: config.GetAsyncRetryDelayMs(), AllowInvoke: config.GetAllowInvoke(),
		QueueTimeoutMs: config.GetQueueTimeoutMs(), MaxQueueAgeMs: config.GetMaxQueueAgeMs(), QueueQuotaBytes: config.GetQueueQuotaBytes(), Schedule: config.GetSchedule(),
		URL: describeURLAccess(config), CORSOrigins: url.GetCorsOrigins(), CORSCredentials: url.GetCorsCredentials(),
	}
}

func describeURLAccess(config *wire.FunctionConfig) string {
	switch url := config.GetUrl(); {
	case config.GetDisabledUrl() != nil:
		return api.URLOff
	case url == nil:
		return ""
	case url.IsPublic:
		return api.URLPublic
	default:
		return api.URLToken
	}
}

func describeBuildReport(built *wire.BuildReport) *api.DeployReport {
	report := &api.DeployReport{
		Output: string(built.GetOutput()), ClosedConnections: built.GetClosedConnections(), EntropyCallSites: built.GetEntropyCallSites(),
		StartMs: float64(built.GetStartUs()) / 1000, PrimeCount: built.GetPrimeCount(),
	}
	for _, cause := range built.GetBarriers() {
		report.Barriers = append(report.Barriers, api.Barrier{Kind: cause.Kind, Location: cause.Location, Description: cause.Description, Remedy: cause.Remedy})
	}
	for _, failure := range built.GetWarmupFailures() {
		report.WarmupFailures = append(report.WarmupFailures, api.WarmupFailure{
			EventNumber: failure.EventNumber, ErrorType: failure.ErrorType, ErrorObject: string(failure.ErrorObject), Output: string(failure.Output),
		})
	}
	return report
}
