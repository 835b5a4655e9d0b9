package localcluster

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/api"
)

// defaultCacheBytes replaces a node's own default, half of the disk, because the hosts share one.
const defaultCacheBytes = 1 << 30

// Defaults that survive the loss of any one node.
const (
	DefaultHosts      = 4
	DefaultGateways   = 2
	DefaultSchedulers = 2
	DefaultStores     = 3
)

const (
	// Each node takes two ports from firstPort up, below the kernel's ephemeral range.
	firstPort    = 17000
	maxNodeCount = 4096

	// Go sizes its thread pool and its collector for the whole machine. Hundreds of nodes that each
	// did so would spend the machine on idle spinning.
	minThreadsPerNode = 2
	oversubscription  = 4
)

// Options describes a cluster. A zero field takes its default.
type Options struct {
	Directory string
	// Binary is the burst executable. The default is this process's.
	Binary string

	Hosts, Gateways, Schedulers, Stores int
	// Zones gives the nodes of each role the zones zone-1 to zone-N in turn. Zero gives them none.
	Zones int
	// CombineRoles makes each store a scheduler and a gateway too, in one process named core-N.
	// Gateways and Schedulers are then ignored.
	CombineRoles bool
	// GrowFromOneStore makes the first store bootstrap the cluster alone, before the others join.
	GrowFromOneStore bool

	// Slots and CacheBytes apply to each host, and LinkMbit to every node.
	Slots      int
	CacheBytes int64
	LinkMbit   int
	Origin     string
	// HostCores gives each host in turn this many cores, which hosts share only if the machine has too few.
	HostCores []int
	// CoreCount confines all other nodes together to this many cores.
	CoreCount int
	// NodeFlags are further `burst node` flags for every node.
	NodeFlags []string
	// Detach lets the nodes outlive this process.
	Detach bool
}

// nodeGroup is a set of nodes with the same roles, named NAME-0 and up.
type nodeGroup struct {
	name  string
	roles []string
	count int
}

func (o Options) listNodeGroups() []nodeGroup {
	newGroup := func(role string, count int) nodeGroup { return nodeGroup{role, []string{role}, count} }
	stores, hosts := newGroup(api.RoleStore, cmp.Or(o.Stores, DefaultStores)), newGroup(api.RoleHost, cmp.Or(o.Hosts, DefaultHosts))
	if o.CombineRoles {
		return []nodeGroup{{"core", []string{api.RoleStore, api.RoleScheduler, api.RoleGateway}, stores.count}, hosts}
	}
	return []nodeGroup{
		stores, newGroup(api.RoleScheduler, cmp.Or(o.Schedulers, DefaultSchedulers)), newGroup(api.RoleGateway, cmp.Or(o.Gateways, DefaultGateways)), hosts,
	}
}

// planNodes names the nodes and fixes their addresses and commands.
func (c *Cluster) planNodes(options Options) (Description, error) {
	if options.Stores == 2 {
		return Description{}, errors.New("store count 2 must be 1, or at least 3: a quorum of two stores cannot lose either")
	}
	if options.Zones < 0 {
		return Description{}, fmt.Errorf("zone count %d must not be negative", options.Zones)
	}
	description := Description{FormatVersion: descriptionVersion, Token: rand.Text(), InvokeToken: rand.Text()}
	// A loopback address of its own keeps a stopped node's ports free from other clusters.
	ip := netip.AddrFrom4([4]byte{127, byte(100 + mathrand.N(150)), byte(mathrand.N(256)), byte(1 + mathrand.N(254))})
	var stores []string
	allocateCPUs := newCPUAllocator()
	sharedCPUs := allocateCPUs(options.CoreCount)
	for _, group := range options.listNodeGroups() {
		if group.count < 1 || group.count > maxNodeCount-len(description.Nodes) {
			return description, fmt.Errorf("%s count %d must be at least 1, with at most %d nodes in all", group.name, group.count, maxNodeCount)
		}
		for index := range group.count {
			port := uint16(firstPort + 2*len(description.Nodes))
			address := netip.AddrPortFrom(ip, port).String()
			node := Node{
				Name:        fmt.Sprintf("%s-%d", group.name, index),
				Roles:       group.roles,
				HTTPAddress: netip.AddrPortFrom(ip, port+1).String(),
			}
			// A new cluster must not adopt, or discard, files that it did not write.
			if _, err := os.Lstat(c.DataDirectory(node.Name)); err == nil {
				return description, fmt.Errorf("%s exists but %s does not; choose another --dir, or empty this one", c.DataDirectory(node.Name), descriptionFile)
			}
			node.MetricsURL = "http://" + node.HTTPAddress + "/metrics"
			node.Command = []string{
				options.Binary, "node", "--name", node.Name, "--roles", strings.Join(group.roles, ","),
				"--listen", address, "--http-listen", node.HTTPAddress,
				"--data-dir", c.DataDirectory(node.Name), "--cert-dir", c.certificateDirectory(node.Name),
				"--allow-fault-injection",
			}
			if options.Zones > 0 {
				node.Zone = fmt.Sprint("zone-", 1+index%options.Zones)
				node.Command = append(node.Command, "--zone", node.Zone)
			}
			if node.HasRole(api.RoleStore) {
				stores = append(stores, node.Name+"="+address)
			}
			if node.HasRole(api.RoleGateway) {
				node.URL = "http://" + node.HTTPAddress
				node.Env = []string{"BURST_ALLOW_REGISTRY=*"} // Its token is only for the user of this machine.
				description.Gateways = append(description.Gateways, node.URL)
			}
			if !node.HasRole(api.RoleHost) {
				node.CPUs = sharedCPUs
			} else if len(options.HostCores) > 0 {
				node.CPUs = allocateCPUs(options.HostCores[index%len(options.HostCores)])
			} else {
				threadCount := min(runtime.NumCPU(), max(minThreadsPerNode, oversubscription*runtime.NumCPU()/group.count))
				node.Env = []string{"GOMAXPROCS=" + strconv.Itoa(threadCount)}
			}
			description.Nodes = append(description.Nodes, node)
		}
	}
	sharedFlags := append([]string{"--stores", strings.Join(stores, ",")}, options.formatFlags()...)
	for index := range description.Nodes {
		description.Nodes[index].Command = append(description.Nodes[index].Command, sharedFlags...)
	}
	return description, nil
}

// newCPUAllocator hands out the CPUs that this process may use, as values for Node.CPUs, and begins again after the last.
func newCPUAllocator() func(count int) string {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // fails only above 1,024 CPUs, and then confines no node
	nextID := 0
	return func(count int) string {
		var ids []string
		for ; len(ids) < min(count, allowed.Count()); nextID = (nextID + 1) % (8 * binary.Size(allowed)) {
			if allowed.IsSet(nextID) {
				ids = append(ids, strconv.Itoa(nextID))
			}
		}
		return strings.Join(ids, ",")
	}
}

// resolveOrigin returns the value of --origin that the nodes get: that of NodeFlags, or else Origin.
func (o Options) resolveOrigin() string {
	flags := pflag.FlagSet{ParseErrorsAllowlist: pflag.ParseErrorsAllowlist{UnknownFlags: true}, Usage: func() {}}
	originURL := flags.String("origin", o.Origin, "")
	_ = flags.Parse(o.NodeFlags) // The nodes report a malformed flag.
	return *originURL
}

func (o Options) formatFlags() []string {
	flags := []string{"--cache-size", fmt.Sprint(cmp.Or(o.CacheBytes, defaultCacheBytes)), "--link-mbit", fmt.Sprint(o.LinkMbit), "--origin", o.Origin}
	if o.Slots != 0 {
		flags = append(flags, "--slots", fmt.Sprint(o.Slots))
	}
	return append(flags, o.NodeFlags...)
}

func (c *Cluster) certificateDirectory(name string) string {
	return filepath.Join(c.directory, name, "certificates")
}
