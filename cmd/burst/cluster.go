//go:build linux && amd64

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/burst-runtime/burst/internal/localcluster"
)

func newClusterCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{Use: "cluster", Short: "Run a cluster on this machine and inject faults"}
	command.PersistentFlags().StringVar(&directory, "dir", "", "directory of the cluster (default: the one started last)")
	command.AddCommand(newClusterUpCommand(&directory))

	addAction := func(use, short string, act func(*localcluster.Cluster, context.Context, []string) error) *cobra.Command {
		action := &cobra.Command{
			Use: use, Short: short,
			RunE: func(command *cobra.Command, arguments []string) error {
				cluster, err := openLocalCluster(directory)
				if err != nil {
					return err
				}
				return act(cluster, command.Context(), arguments)
			},
		}
		command.AddCommand(action)
		return action
	}
	addAction("down", "Stop every node and keep the data", func(cluster *localcluster.Cluster, _ context.Context, _ []string) error {
		return cluster.Down()
	})
	addAction("drop-caches", "Discard every host's chunks and idle sandboxes", func(cluster *localcluster.Cluster, ctx context.Context, _ []string) error {
		return cluster.DropCaches(ctx)
	})
	addNodeAction := func(name, short string, act func(*localcluster.Cluster, context.Context, string) error) {
		var zone string
		action := addAction(name+" NODE", short, func(cluster *localcluster.Cluster, ctx context.Context, arguments []string) error {
			if len(arguments) == 0 {
				return cluster.ApplyToZone(ctx, zone, act)
			}
			return act(cluster, ctx, arguments[0])
		})
		action.Flags().StringVar(&zone, "zone", "", "apply to every node of this zone, in place of NODE")
		action.Args = func(command *cobra.Command, arguments []string) error {
			if !command.Flags().Changed("zone") {
				return checkArguments(command, arguments)
			} else if len(arguments) > 0 {
				return fmt.Errorf("unexpected argument %q: --zone replaces NODE", arguments[0])
			}
			return nil
		}
	}
	addNodeAction("kill", "Send SIGKILL to a node and its sandboxes", (*localcluster.Cluster).Kill)
	addNodeAction("stop", "Send SIGTERM to a node and wait for its exit", (*localcluster.Cluster).Stop)
	addNodeAction("pause", "Stop a node and its sandboxes", (*localcluster.Cluster).Pause)
	addNodeAction("resume", "Continue a paused node", (*localcluster.Cluster).Resume)
	addNodeAction("restart", "Start a node again under its name and URLs", (*localcluster.Cluster).Restart)
	addNodeAction("wipe", "Empty a stopped node's data directory", (*localcluster.Cluster).Wipe)
	addNodeAction("corrupt", "Change bytes in every chunk on a stopped node's disk", (*localcluster.Cluster).Corrupt)
	addNodeAction("isolate", "Silently drop a node's traffic with all other nodes", (*localcluster.Cluster).Isolate)
	addNodeAction("heal", "End a node's isolation", (*localcluster.Cluster).Heal)
	return command
}

func newClusterUpCommand(directory *string) *cobra.Command {
	options := localcluster.Options{Hosts: localcluster.DefaultHosts}
	var languages []string
	command := &cobra.Command{
		Use:   "up [flags] [-- NODE_FLAGS...]",
		Short: "Start a cluster, each node as its own process",
		Long: `Start a cluster, each node as its own process.

A directory that holds a stopped cluster starts that cluster again, with its data and its original flags.
Flags after -- go to every "burst node".`,
		Args: cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q", arguments[0])
			}
			if options.Directory, options.NodeFlags = *directory, arguments; options.Directory == "" {
				if options.Directory, err = getStatePath("cluster"); err != nil {
					return err
				}
			}
			return runLocalCluster(command.Context(), options, languages)
		},
	}
	flags := command.Flags()
	addLayoutFlags(flags, &options, "cluster")
	flags.IntVar(&options.Slots, "slots", 0, "sandbox limit of each host (default: that of \"burst node\")")
	flags.IntVar(&options.LinkMbit, "link-mbit", 0, "cap on each node's traffic in each direction, in Mbit/s")
	flags.Var((*byteSize)(&options.CacheBytes), "cache-size", "limit of each host's chunk cache (default 1GiB)")
	flags.StringVar(&options.Origin, "origin", "", "s3://BUCKET/PREFIX for chunks (default: the stores' disks)")
	flags.StringSliceVar(&languages, "runtimes", []string{"python", "nodejs", "provided"}, "`LANGUAGES` whose interpreters on this machine become runtimes, of these and java")
	flags.BoolVar(&options.Detach, "detach", false, "return once the cluster serves, and leave it running")
	return command
}

func addLayoutFlags(flags *pflag.FlagSet, options *localcluster.Options, clusterName string) {
	flags.IntVar(&options.Hosts, "hosts", options.Hosts, "hosts of the "+clusterName)
	flags.IntVar(&options.Gateways, "gateways", cmp.Or(options.Gateways, localcluster.DefaultGateways), "gateways of the "+clusterName)
	flags.IntVar(&options.Schedulers, "schedulers", cmp.Or(options.Schedulers, localcluster.DefaultSchedulers), "schedulers of the "+clusterName)
	flags.IntVar(&options.Stores, "stores", cmp.Or(options.Stores, localcluster.DefaultStores), "stores of the "+clusterName+": 1, or at least 3")
	flags.IntVar(&options.Zones, "zones", options.Zones, "zones of the "+clusterName+", named zone-1 and up, over which each role is spread")
	flags.BoolVar(&options.CombineRoles, "combine-roles", false, "make each store of the "+clusterName+" a scheduler and a gateway too, in one process named core-N")
}

func runLocalCluster(ctx context.Context, options localcluster.Options, languages []string) error {
	if _, err := localcluster.Open(options.Directory); err == nil {
		printNotice("%s holds a cluster, which keeps its original nodes and flags. Use another --dir for different ones.", options.Directory)
	}
	cluster, err := localcluster.Up(ctx, options)
	if err != nil {
		return err
	}
	if err := setCurrentCluster(cluster.Directory()); err != nil {
		printNotice("Client commands need BURST_ENDPOINT and BURST_TOKEN from cluster.json: %v", err)
	}
	if err := addLocalRuntimes(ctx, cluster, languages); err != nil {
		printNotice("Deploys will upload this machine's interpreters, because they were not stored: %v", err)
	}
	description, err := cluster.Describe()
	if err != nil {
		return err
	}
	err = printOutput(description, func(w io.Writer) {
		fmt.Fprintf(w, "%d nodes are serving.\n", len(description.Nodes))
		fmt.Fprintf(w, "Gateways:\t%s\n", strings.Join(description.Gateways, ","))
		fmt.Fprintf(w, "Token:\tin %s/cluster.json\n", cluster.Directory())
	})
	if err != nil || options.Detach {
		return err
	}
	printNotice("Press Ctrl-C to stop.")
	<-ctx.Done()
	return cluster.Down()
}
