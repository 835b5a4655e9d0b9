//go:build linux && amd64

package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/pflag"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// maxCgroupCount bounds the memory cgroups of a temporary cluster, which stands for many machines. The
// kernel's cost grows with the square of their number on one. See journal/sandbox-density.md.
const maxCgroupCount = 4096

// loadTarget is the cluster that bench, verify or demo puts under load: the one in --dir, else the
// one in BURST_ENDPOINT, else a temporary one.
type loadTarget struct {
	directory string
	// options describes the temporary cluster.
	options        localcluster.Options
	keepsDirectory bool
	// isAlwaysTemporary ignores BURST_ENDPOINT.
	isAlwaysTemporary bool

	// cluster is set by open, unless the cluster is remote.
	cluster *localcluster.Cluster
	// undoFault is set by a fault that outlasts the run.
	undoFault func(context.Context) error
}

func (t *loadTarget) addFlags(flags *pflag.FlagSet) {
	o := &t.options
	flags.StringVar(&t.directory, "dir", "", "use the local cluster that runs in `DIR`")
	addLayoutFlags(flags, o, "temporary cluster")
	flags.StringVar(&o.Binary, "binary", "", "burst `EXECUTABLE` of the temporary cluster's nodes (default: this one)")
	flags.IntVar(&o.Slots, "slots", 0, "slots of each host of the temporary cluster (default: enough for the load)")
	flags.IntSliceVar(&o.HostCores, "host-cores", o.HostCores, "cores of the temporary cluster's hosts in turn, such as 1,1,2,4 (default: all share the machine)")
	flags.IntVar(&o.CoreCount, "control-cores", o.CoreCount, "cores that the temporary cluster's other nodes share (default: the whole machine)")
	flags.StringArrayVar(&o.NodeFlags, "node-flag", nil, "further burst node flag for the temporary cluster, as --node-flag=--NAME=VALUE")
	flags.BoolVar(&t.keepsDirectory, "keep", false, "keep the temporary cluster's logs and data")
}

func (t *loadTarget) isTemporary() bool {
	return t.isAlwaysTemporary || t.directory == "" && os.Getenv("BURST_ENDPOINT") == ""
}

// open starts or finds the cluster. After success the caller must call close.
func (t *loadTarget) open(ctx context.Context) (config client.Config, err error) {
	switch {
	case t.isTemporary():
		err = t.startTemporary(ctx)
	case t.directory != "":
		t.cluster, err = localcluster.Open(t.directory)
	default:
		return findCluster()
	}
	if err != nil {
		return config, err
	}
	return t.cluster.ClientConfig(), nil
}

func (t *loadTarget) startTemporary(ctx context.Context) (err error) {
	if t.options.Directory, err = os.MkdirTemp("", "burst-cluster-"); err != nil {
		return err
	}
	if t.options.Slots == 0 {
		printNotice("Starting %d hosts in %s", t.options.Hosts, t.options.Directory)
	} else {
		printNotice("Starting %d hosts with %d slots each in %s", t.options.Hosts, t.options.Slots, t.options.Directory)
	}
	if t.options.Hosts*t.options.Slots > maxCgroupCount {
		printNotice("Over %d slots share this machine, so the hosts run with --cgroups=false unless a --node-flag overrides it", maxCgroupCount)
		t.options.NodeFlags = append([]string{"--cgroups=false"}, t.options.NodeFlags...)
	}
	if t.cluster, err = localcluster.Up(ctx, t.options); err != nil {
		return errors.Join(err, t.removeTemporary())
	}
	config := t.cluster.ClientConfig()
	printNotice("Dashboard: %s/dashboard/#token=%s", config.Endpoints[0], config.Token)
	return nil
}

func (t *loadTarget) removeTemporary() error {
	if t.keepsDirectory {
		return nil
	}
	return os.RemoveAll(t.options.Directory)
}

func (t *loadTarget) killNode(ctx context.Context, node api.Node) error {
	t.undoFault = func(ctx context.Context) error { return t.cluster.Restart(ctx, node.Name) }
	return t.cluster.Kill(ctx, node.Name)
}

// replaceNode starts a node again with an empty disk.
func (t *loadTarget) replaceNode(ctx context.Context, node api.Node) error {
	return errors.Join(t.cluster.Kill(ctx, node.Name), t.cluster.Wipe(ctx, node.Name), t.cluster.Restart(ctx, node.Name))
}

// close removes a temporary cluster. In any other it undoes the fault.
func (t *loadTarget) close(ctx context.Context) error {
	switch {
	case t.isTemporary():
		return errors.Join(t.cluster.Down(), t.removeTemporary())
	case t.undoFault != nil:
		return t.undoFault(context.WithoutCancel(ctx))
	}
	return nil
}
