package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/burst-runtime/burst/api"
)

// settingFlags are the flags that deploy and update share.
type settingFlags struct {
	flags                                  *pflag.FlagSet
	config                                 api.FunctionConfig
	env, envPaths, warmupPaths, primePaths []string
	timeout, asyncRetryDelay               time.Duration
	asyncRetries                           uint32
	queue                                  queueFlags
}

func (f *settingFlags) addTo(command *cobra.Command) {
	f.flags = pflag.NewFlagSet("settings", pflag.ContinueOnError)
	flags, config := f.flags, &f.config
	flags.StringVar(&config.Handler, "handler", "", "MODULE.FUNCTION, or CLASS[::METHOD] for java; for an image without --runtime, it replaces CMD")
	flags.Uint16Var(&config.Port, "port", 0, "`PORT` on which the function, an ordinary HTTP server, listens; --handler then has the interpreter's arguments")
	flags.StringArrayVar(&f.env, "env", nil, "environment variable as `KEY=VALUE` (repeatable)")
	flags.StringArrayVar(&f.envPaths, "env-file", nil, "`FILE` with KEY=VALUE lines, or - for standard input; --env overrides it (repeatable)")
	flags.Uint32Var(&config.MemoryMB, "memory", api.DefaultMemoryMB, "memory limit in MB")
	flags.DurationVar(&f.timeout, "timeout", api.DefaultTimeout, "time limit of one invocation")
	flags.Uint32Var(&config.MaxConcurrency, "max-concurrency", 0, "cluster-wide cap on unfinished invocations, and on sandboxes")
	flags.Uint32Var(&config.ReservedConcurrency, "reserved-concurrency", 0, "slots that no other function may take")
	flags.StringArrayVar(&config.AllowEgress, "allow-egress", nil, "`HOST:PORT` that the function may connect to; also *.example.com:443 or 10.0.0.0/24:6379-6390 (repeatable)")
	flags.StringArrayVar(&config.AllowInvoke, "allow-invoke", nil, "`NAME` of a function that this one may call with an AWS SDK (repeatable)")
	flags.BoolVar(&config.NoReuse, "no-reuse", false, "restore a fresh sandbox for every invocation")
	flags.BoolVar(&config.NoPreseed, "no-preseed", false, "put no chunk on any host before the version has run")
	flags.StringArrayVar(&f.warmupPaths, "warmup-event", nil, "`FILE` with a sample event that is safe to run at deploy (repeatable)")
	flags.StringArrayVar(&f.primePaths, "prime-event", nil, "`FILE` with an event that the handler gets many times before the snapshot, which keeps the effects (repeatable)")
	flags.Uint32Var(&f.asyncRetries, "async-retries", api.DefaultAsyncRetries, "further runs of a Lambda API invocation of type Event whose handler fails")
	flags.DurationVar(&f.asyncRetryDelay, "async-retry-delay", api.DefaultAsyncRetryDelay, "time before the first of the --async-retries; it doubles for each")
	flags.StringVar(&config.URL, "url", "", "`ACCESS` to the function's URL, /fn/NAME/: public, token or off")
	flags.StringArrayVar(&config.CORSOrigins, "cors-origin", nil, "`ORIGIN` whose pages may call the URL, or * (repeatable)")
	flags.BoolVar(&config.CORSCredentials, "cors-credentials", false, "let the pages of each --cors-origin send cookies")
	flags.StringArrayVar(&config.AcceptSharedRandom, "accept-shared-random", nil,
		"`SITE` (file, FILE:LINE or function) whose random values may be the same in every sandbox (repeatable)")
	flags.StringVar(&config.Snapshot, "snapshot", "", "snapshot `MODE`: full, early or exec (default: the fastest one that is safe)")
	f.queue.addTo(flags, config)
	command.Flags().AddFlagSet(flags)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("snapshot",
		cobra.FixedCompletions([]string{api.SnapshotFull, api.SnapshotEarly, api.SnapshotExec}, cobra.ShellCompDirectiveNoFileComp)))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("url",
		cobra.FixedCompletions([]string{api.URLPublic, api.URLToken, api.URLOff}, cobra.ShellCompDirectiveNoFileComp)))
}

// getConfigField returns the JSON name of the api.FunctionConfig field that a flag of settingFlags sets.
func getConfigField(flagName string) (name string, isConfig bool) {
	irregularNames := map[string]string{
		"memory": "memory_mb", "timeout": "timeout_ms", "cors-origin": "cors_origins", "async-retry-delay": "async_retry_delay_ms",
		"queue-timeout": "queue_timeout_ms", "max-queue-age": "max_queue_age_ms", "queue-quota": "queue_quota_bytes",
	}
	return cmp.Or(irregularNames[flagName], strings.ReplaceAll(flagName, "-", "_")), !slices.Contains([]string{"env", "env-file", "warmup-event", "prime-event"}, flagName)
}

func (f *settingFlags) buildSpec() (api.DeploySpec, error) {
	spec := api.DeploySpec{FunctionConfig: f.config, Env: map[string]string{}}
	if f.timeout < time.Millisecond || f.timeout > api.MaxTimeout {
		return spec, fmt.Errorf("--timeout %s must be between 1ms and %s", f.timeout, api.MaxTimeout)
	}
	if f.flags.Changed("url") && spec.URL == "" {
		return spec, errors.New("--url is empty, expected public, token or off")
	}
	if f.asyncRetryDelay < time.Millisecond || f.asyncRetryDelay > api.MaxAsyncRetryDelay {
		return spec, fmt.Errorf("--async-retry-delay %s must be between 1ms and %s", f.asyncRetryDelay, api.MaxAsyncRetryDelay)
	}
	if f.flags.Changed("async-retry-delay") {
		spec.AsyncRetryDelayMs = uint32(f.asyncRetryDelay.Milliseconds())
	}
	if f.flags.Changed("async-retries") {
		spec.AsyncRetries = &f.asyncRetries
	}
	if err := f.queue.applyTo(&spec.FunctionConfig, f.flags); err != nil {
		return spec, err
	}
	spec.TimeoutMs = uint32(f.timeout.Milliseconds())
	spec.AllowEgress, spec.CORSOrigins = parseList(spec.AllowEgress), parseList(spec.CORSOrigins)
	spec.AllowInvoke, spec.AcceptSharedRandom = parseList(spec.AllowInvoke), parseList(spec.AcceptSharedRandom)
	for _, path := range f.envPaths {
		env, err := readEnvFile(path)
		if err != nil {
			return spec, err
		}
		maps.Copy(spec.Env, env)
	}
	for _, entry := range f.env {
		key, value, ok := strings.Cut(entry, "=")
		if !ok {
			return spec, fmt.Errorf("--env %q must be KEY=VALUE", entry)
		}
		spec.Env[key] = value
	}
	var warmupErr, primeErr error
	spec.WarmupEvents, warmupErr = readEventFiles("warm-up", f.warmupPaths)
	spec.PrimeEvents, primeErr = readEventFiles("prime", f.primePaths)
	return spec, cmp.Or(warmupErr, primeErr)
}

func readEventFiles(kind string, paths []string) (events [][]byte, _ error) {
	if len(paths) > api.MaxWarmupEvents {
		return nil, fmt.Errorf("%d %s events exceed the limit of %d", len(paths), kind, api.MaxWarmupEvents)
	}
	for _, path := range parseList(paths) {
		event, err := readEventFile(path)
		if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	return events, nil
}

// parseList takes a single empty value for an empty list.
func parseList(values []string) []string {
	if slices.Equal(values, []string{""}) {
		return nil
	}
	return values
}
