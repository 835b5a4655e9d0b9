//go:build linux && amd64

package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/delivery/swarm"
	"github.com/burst-runtime/burst/internal/host"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/node"
	"github.com/burst-runtime/burst/internal/ociimage"
)

func newNodeCommand() *cobra.Command {
	var config node.Config
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "node --roles ROLES --stores NAME=HOST:PORT,...",
		Short: "Run one node of a cluster",
		Long: `Run one node of a cluster.

A gateway reads its tokens from BURST_TOKEN (administrators), BURST_INVOKE_TOKEN (callers) and
BURST_METRICS_TOKEN (monitoring).
Each may hold several, separated by commas. SIGHUP reloads the certificates.

A node without a valid certificate gets one for BURST_JOIN_TOKEN from a gateway in BURST_ENDPOINT.
At SIGTERM a host first finishes its runs; a second signal stops it at once.`,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.HasRole(api.RoleHost) {
				if err := imagefs.EnterMountNamespace(); err != nil {
					return err
				}
			}
			if err := ociimage.Allowlist(config.AllowedRegistries).Validate(); err != nil {
				return err
			}
			config.Tokens.Admin, config.Tokens.Invoke = readTokens("BURST_TOKEN"), readTokens("BURST_INVOKE_TOKEN")
			config.JoinToken, config.JoinEndpoints = os.Getenv("BURST_JOIN_TOKEN"), readTokens("BURST_ENDPOINT")
			config.Tokens.Metrics = readTokens("BURST_METRICS_TOKEN")
			logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: logLevel}))
			return node.Run(command.Context(), config, logger)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.AddFlagSet(newNodeFlags(&config, &logLevel))
	return command
}

func newNodeFlags(config *node.Config, logLevel *slog.Level) *pflag.FlagSet {
	hostname, _ := os.Hostname() // without one, --name is required
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.StringSliceVar(&config.Roles, "roles", nil, "any of gateway, scheduler, store and host")
	flags.StringSliceVar(&config.Stores, "stores", nil, "store nodes as NAME=HOST:PORT; the same list on every initial store")
	flags.StringVar(&config.Name, "name", hostname, "unique name of the node")
	flags.StringVar(&config.Zone, "zone", "", "the node's failure domain, such as an availability zone; give every node one, from at least three")
	flags.StringVar(&config.ListenAddress, "listen", ":7400", "address for other nodes")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", ":7480", "address for the API, /metrics and /healthz")
	flags.StringVar(&config.AdvertiseHost, "advertise", "", "host name or IP address at which others reach the node (default: the listen address, else --name)")
	flags.StringVar(&config.DataDirectory, "data-dir", "/var/lib/burst", "directory for the node's data")
	flags.StringVar(&config.CertificateDirectory, "cert-dir", "/etc/burst", "directory written by \"burst cert issue\"")
	flags.StringVar(&config.HTTPCertificatePath, "http-cert", "", "PEM certificate; turns on TLS for --http-listen")
	flags.StringVar(&config.HTTPKeyPath, "http-key", "", "PEM key of --http-cert")
	flags.IntVar(&config.LinkMbit, "link-mbit", 0, "link rate in Mbit/s each way; deploys and large results are paced below it")
	flags.BoolVar(&config.ShapeLink, "shape-link", true, "cap all traffic at --link-mbit; turn off when that is the physical rate")
	flags.BoolVar(&config.AllowFaultInjection, "allow-fault-injection", false, "serve /faults/ to the administrator's token")
	flags.IntVar(&config.Nice, "nice", node.DefaultNice, "CPU priority of a node without the host role, from -20 (highest) to 19")
	flags.TextVar(logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")

	flags.BoolVar(&config.Placement.IgnoreCache, "place-by-load", false, "store, scheduler: ignore what hosts have cached (for comparisons)")
	flags.BoolVar(&config.Placement.DisableDeliveryAhead, "no-delivery-ahead", false, "scheduler: fill no version ahead of demand (for comparisons)")
	flags.BoolVar(&config.Placement.DisableReserveAhead, "no-reserve-ahead", false, "store: restore no sandbox before its invocation arrives (for comparisons)")

	flags.StringSliceVar(&config.AllowedRegistries, "allow-registry", readTokens("BURST_ALLOW_REGISTRY"),
		"gateway: `HOST[:PORT]` from which deploys may pull images, with * for any text; also BURST_ALLOW_REGISTRY (default: none)")

	flags.IntVar(&config.ShardCount, "shards", 0, "store: ledger shards, fixed when the cluster is bootstrapped (default: the least multiple of the number of --stores from 12 on)")
	flags.IntVar(&config.CellSize, "cell-size", 0, "store: hosts in each assigned cell (default 64)")
	flags.StringVar(&config.Origin, "origin", "", "store: s3://BUCKET/PREFIX for chunks (default: the stores' disks)")
	flags.DurationVar(&config.ResultRetention, "result-retention", 0, "store: how long results are kept (default 24h)")
	flags.Var((*byteSize)(&config.ResultQuotaBytes), "result-quota", "store: size of its results at which new invocations are refused (default: what the disk allows)")
	flags.DurationVar(&config.FailureTimeout, "failure-timeout", 0, "store: silence after which a leader is replaced (default 140ms)")
	flags.StringVar(&config.Bootstrap, "bootstrap", cmp.Or(os.Getenv("BURST_BOOTSTRAP"), "auto"),
		"store: whether empty stores start a new cluster: auto (unless a node of an earlier one calls), never or force; also BURST_BOOTSTRAP")
	flags.DurationVar(&config.AbsentHostRetention, "forget-hosts-after", 0, "store: how long a host that is down stays listed (default 1h)")
	flags.BoolVar(&config.TrustDisk, "trust-disk", false, "store: vote without hearing from every peer; see docs/operations.md")

	flags.IntVar(&config.HostNice, "host-nice", 0, "host: CPU priority, as for --nice; the host always ranks 5 steps above its sandboxes")
	flags.IntVar(&config.Slots, "slots", host.DefaultSlots, "host: sandbox limit")
	flags.Var((*byteSize)(&config.CacheBytes), "cache-size", "host: limit of the chunk cache on disk (default: half of the free space, at most the size of the memory)")
	flags.Int64Var(&config.StoreAheadMbit, "store-ahead-mbit", 0,
		fmt.Sprintf("host: highest rate at which it fetches versions that have no traffic (default: the link's while it is idle, otherwise %d)", swarm.DefaultStoreAheadMbit))
	flags.IntVar(&config.ChunkSize, "chunk-size", host.DefaultChunkSize, "host: bytes per chunk in the versions that it builds")
	flags.BoolVar(&config.DisableFill, "no-background-fill", false, "host: fetch no version whole, and leave its chunks to faults")
	flags.StringVar(&config.Cell, "cell", "", "host: label, such as a rack, of its cell within its zone (default: assigned)")
	flags.BoolVar(&config.UseCgroups, "cgroups", true, "host: enforce memory limits with cgroups")
	flags.StringVar(&config.InstanceID, "instance-id", "", "host: unique ID of this start, for a supervisor that runs \"burst report-exit\" (default: random)")
	return flags
}

// readTokens drops the white space around each token, which no HTTP header could carry.
func readTokens(variable string) (tokens []string) {
	for token := range strings.SplitSeq(os.Getenv(variable), ",") {
		if token = strings.TrimSpace(token); token != "" {
			tokens = append(tokens, token)
		}
	}
	return tokens
}
