//go:build linux && amd64

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// nodeAction is a method of localcluster.Cluster that takes the name of a node.
type nodeAction = func(*localcluster.Cluster, context.Context, string) error

// zoneFaults holds each way in which a local cluster loses a zone, and the action that undoes it.
var zoneFaults = map[string]struct{ inject, undo nodeAction }{
	"pause":   {(*localcluster.Cluster).Pause, (*localcluster.Cluster).Resume},
	"isolate": {(*localcluster.Cluster).Isolate, (*localcluster.Cluster).Heal},
	"kill":    {(*localcluster.Cluster).Kill, (*localcluster.Cluster).Restart},
}

// nationalRun holds the flags that only the national profile has.
type nationalRun struct{ zoneFault, joinCommand string }

func (r *benchRun) addNationalFlags(flags *pflag.FlagSet) {
	flags.StringVar(&r.national.zoneFault, "zone-fault", "pause", "how a local cluster loses the zone at --crash-at: pause, isolate or kill")
	flags.IntVar(&r.settings.JoiningHostCount, "joining-hosts", 0, "empty hosts that start in mid-burst, beside --hosts")
	flags.StringVar(&r.national.joinCommand, "join-command", "", "shell command that starts those in a cluster that is not temporary")
}

func (r *benchRun) validateNationalFlags() error {
	_, isKnown := zoneFaults[r.national.zoneFault]
	switch count, hasCommand := r.settings.JoiningHostCount, r.national.joinCommand != ""; {
	case !isKnown:
		return fmt.Errorf("--zone-fault %q must be pause, isolate or kill", r.national.zoneFault)
	case count < 0:
		return fmt.Errorf("--joining-hosts %d must not be negative", count)
	case hasCommand != (count > 0 && !r.target.isTemporary()):
		return errors.New("--join-command is needed exactly when --joining-hosts is set for a cluster in BURST_ENDPOINT or --dir")
	}
	return nil
}

// loseZone applies the fault to the zone of host.
func (r *benchRun) loseZone(ctx context.Context, host api.Node) error {
	fault := zoneFaults[r.national.zoneFault]
	r.target.undoFault = func(ctx context.Context) error { return r.target.cluster.ApplyToZone(ctx, host.Zone, fault.undo) }
	return r.target.cluster.ApplyToZone(ctx, host.Zone, fault.inject)
}

// prepareJoin sets options.JoinHosts. A temporary cluster has started with its joining hosts, which now leave and lose their data.
func (r *benchRun) prepareJoin(ctx context.Context, options *bench.Options) error {
	if r.national.joinCommand != "" {
		options.JoinHosts = func(ctx context.Context) error { return runShellCommand(ctx, r.national.joinCommand) }
	}
	if r.settings.JoiningHostCount == 0 || !r.target.isTemporary() {
		return nil
	}
	cluster := r.target.cluster
	hosts := cluster.NodeNames(api.RoleHost)
	applyToJoiningHosts := func(ctx context.Context, action nodeAction) error {
		var actions errgroup.Group
		for _, name := range hosts[len(hosts)-r.settings.JoiningHostCount:] {
			actions.Go(func() error { return action(cluster, ctx, name) })
		}
		return actions.Wait()
	}
	options.JoinHosts = func(ctx context.Context) error { return applyToJoiningHosts(ctx, (*localcluster.Cluster).Restart) }
	return errors.Join(applyToJoiningHosts(ctx, (*localcluster.Cluster).Stop), applyToJoiningHosts(ctx, (*localcluster.Cluster).Wipe))
}

// runShellCommand adds variables, each as NAME=VALUE, to the command's environment.
func runShellCommand(ctx context.Context, text string, variables ...string) error {
	command := exec.CommandContext(ctx, "sh", "-c", text)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), variables...), os.Stderr, os.Stderr
	return command.Run()
}
