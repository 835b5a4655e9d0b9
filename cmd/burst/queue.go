package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// queueFlags are the settings of a function's queue.
type queueFlags struct {
	timeout, maxAge time.Duration
	quota           string
}

func (f *queueFlags) addTo(flags *pflag.FlagSet, config *api.FunctionConfig) {
	flags.DurationVar(&f.timeout, "queue-timeout", 0, "how long a request beyond capacity waits, in order of arrival, instead of getting 429")
	flags.DurationVar(&f.maxAge, "max-queue-age", api.DefaultMaxQueueAge, "time from its due time after which a queued invocation expires")
	flags.StringVar(&f.quota, "queue-quota", "", "`SIZE` of the function's queue, beyond which it answers 429 (default 1GiB)")
	flags.StringVar(&config.Schedule, "schedule", "", "`CRON` expression in UTC; each due time queues one invocation")
}

func (f *queueFlags) applyTo(config *api.FunctionConfig, flags *pflag.FlagSet) (err error) {
	if f.timeout != 0 && f.timeout < time.Millisecond || f.timeout > api.MaxQueueTimeout {
		return fmt.Errorf("--queue-timeout %s must be 0, or between 1ms and %s", f.timeout, api.MaxQueueTimeout)
	}
	if f.maxAge < time.Millisecond || f.maxAge > api.MaxQueueAgeLimit {
		return fmt.Errorf("--max-queue-age %s must be between 1ms and %s", f.maxAge, api.MaxQueueAgeLimit)
	}
	if config.QueueTimeoutMs = uint32(f.timeout.Milliseconds()); flags.Changed("max-queue-age") {
		config.MaxQueueAgeMs = uint32(f.maxAge.Milliseconds())
	}
	if flags.Changed("queue-quota") {
		if config.QueueQuotaBytes, err = humanize.ParseBytes(f.quota); err != nil || config.QueueQuotaBytes == 0 {
			return fmt.Errorf("--queue-quota %q must be a positive size such as 500MB", f.quota)
		}
	}
	return nil
}

func newPauseCommand(isPaused bool) *cobra.Command {
	command := &cobra.Command{
		Use:   "pause NAME",
		Short: "Start no further run of a function; its queue keeps accepting",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			return c.SetPaused(ctx, arguments[0], isPaused)
		}),
	}
	if !isPaused {
		command.Use, command.Short = "resume NAME", "End the pause of a function"
	}
	return command
}

func newCancelCommand() *cobra.Command {
	var isQueued, isAll bool
	command := &cobra.Command{
		Use:     "cancel NAME [ID...]",
		Short:   "End invocations with the saved error " + api.ErrorCancelled,
		Example: "  burst cancel release-hold hold-1742\n  burst cancel mail --queued",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) (err error) {
			function, ids := arguments[0], arguments[1:]
			if (len(ids) > 0) == (isQueued || isAll) {
				return errors.New("name either invocation IDs, --queued or --all")
			}
			var result api.CancelResult
			if len(ids) == 0 {
				if result, err = c.CancelQueue(ctx, function, api.CancelRequest{IncludesRunning: isAll}); err != nil {
					return err
				}
			}
			for _, id := range ids {
				if cancelErr := c.Cancel(ctx, function, id); cancelErr != nil {
					err = errors.Join(err, cancelErr)
				} else {
					result.CancelledCount++
				}
			}
			return errors.Join(err, printOutput(result, func(w io.Writer) { fmt.Fprintf(w, "Cancelled invocations: %d\n", result.CancelledCount) }))
		}),
	}
	command.Flags().BoolVar(&isQueued, "queued", false, "cancel every invocation that waits: in the queue, for its delay, for a retry or for its calls")
	command.Flags().BoolVar(&isAll, "all", false, "cancel the running invocations too")
	return command
}
