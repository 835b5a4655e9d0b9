package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newUpdateCommand() *cobra.Command {
	var settings settingFlags
	var unsetEnv []string
	command := &cobra.Command{
		Use:   "update NAME",
		Short: "Change a function's settings, and keep its package and all that are not named",
		Long: `Change a function's settings, and keep its package and all that are not named.

A change of only the concurrency, the URL, the retries, the queue or the schedule applies to the
current version and runs no code. Otherwise the function initializes again, and the result is a new version. A repeatable
flag other than --env and --env-file replaces its whole list, and an empty value clears the list.`,
		Example: "  burst update checkout --env-file secrets.env --unset-env OLD_KEY --timeout 10s",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			request, err := settings.buildUpdate(unsetEnv)
			if err != nil {
				return err
			}
			writeVersion := writeDeployed
			if !request.NeedsInitialization() {
				writeVersion = func(w io.Writer, version api.Version) {
					fmt.Fprintf(w, "Updated %s, which keeps version %s\n", version.Function, version.Version)
				}
			}
			return runVersionChange(ctx, c, arguments[0], writeVersion, func() (api.Version, error) { return c.Update(ctx, arguments[0], request) })
		}),
	}
	settings.addTo(command)
	settings.flags.VisitAll(func(flag *pflag.Flag) {
		if kind := flag.Value.Type(); kind == "uint32" || kind == "duration" {
			flag.DefValue = "0" // which the help text leaves out
		}
	})
	command.Flags().StringArrayVar(&unsetEnv, "unset-env", nil, "`KEY` of an environment variable to remove (repeatable)")
	return command
}

func (f *settingFlags) buildUpdate(unsetEnv []string) (request api.UpdateRequest, err error) {
	spec, err := f.buildSpec()
	if err != nil {
		return request, err
	}
	request = api.UpdateRequest{Config: map[string]any{}, Env: spec.Env, UnsetEnv: unsetEnv}
	fields := spec.EncodeFields()
	f.flags.VisitAll(func(flag *pflag.Flag) {
		if name, isConfig := getConfigField(flag.Name); isConfig && flag.Changed {
			request.Config[name] = fields[name] // null for a zero value
		}
	})
	if f.flags.Changed("warmup-event") {
		request.WarmupEvents = append([][]byte{}, spec.WarmupEvents...)
	}
	if f.flags.Changed("prime-event") {
		request.PrimeEvents = append([][]byte{}, spec.PrimeEvents...)
	}
	if len(request.Config)+len(request.Env)+len(unsetEnv) == 0 && request.WarmupEvents == nil && request.PrimeEvents == nil {
		return request, errors.New("no setting is named; see `burst update --help`")
	}
	return request, nil
}
