package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

// Config holds the flags of `burst node`. A setting for a role that the node lacks is ignored.
type Config struct {
	Name  string
	Roles []string
	// Zone is the node's failure domain, or empty.
	Zone string
	// Stores holds NAME=HOST:PORT entries.
	Stores               []string
	ListenAddress        string
	AdvertiseHost        string
	DataDirectory        string
	CertificateDirectory string
	// JoinToken, if set, fills a CertificateDirectory without valid credentials, through the gateways at JoinEndpoints.
	JoinToken     string
	JoinEndpoints []string

	HTTPListenAddress                string
	HTTPCertificatePath, HTTPKeyPath string
	Tokens                           auth.Tokens
	AllowedRegistries                []string
	AllowFaultInjection              bool

	LinkMbit int
	// ShapeLink enforces LinkMbit in this process, for a link that is really faster.
	ShapeLink bool

	// HostNice is the CPU priority of a node with the host role, and Nice that of any other. Zero keeps
	// the inherited one. A positive HostNice leaves more CPU to other programs on the machine. It is off
	// by default because it lowers the start rate of a saturated machine; set it only where those programs
	// matter more than starts. See journal/burst-on-one-machine.md.
	Nice, HostNice int

	// Stores and schedulers.
	Placement policy.Options

	// Stores.
	ShardCount          int
	CellSize            int
	Origin              string
	ResultRetention     time.Duration
	ResultQuotaBytes    int64
	FailureTimeout      time.Duration
	AbsentHostRetention time.Duration
	TrustDisk           bool
	Bootstrap           string

	// Hosts.
	Slots          int
	CacheBytes     int64
	StoreAheadMbit int64
	ChunkSize      int
	DisableFill    bool
	Cell           string
	UseCgroups     bool
	// InstanceID must differ for every start of a process.
	InstanceID string
}

// HasRole reports whether the node has a role.
func (c Config) HasRole(role string) bool { return slices.Contains(c.Roles, role) }

func (c Config) validate() error {
	for _, role := range c.Roles {
		if !slices.Contains([]string{api.RoleGateway, api.RoleScheduler, api.RoleStore, api.RoleHost}, role) {
			return fmt.Errorf("role %q must be gateway, scheduler, store or host", role)
		}
	}
	if err := errors.Join(api.ValidateNodeName(c.Name), api.ValidateNodeName(c.Cell)); err != nil {
		return fmt.Errorf("--name or --cell: %w", err)
	}
	if err := api.ValidateZoneName(c.Zone); err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	switch {
	case len(c.Roles) == 0:
		return errors.New("--roles must name at least one role")
	case c.Name == "":
		return errors.New("--name must not be empty")
	case strings.Contains(c.AdvertiseHost, ":") && net.ParseIP(c.AdvertiseHost) == nil:
		return fmt.Errorf("--advertise %q must be a host name or IP address without a port", c.AdvertiseHost)
	case c.AbsentHostRetention < 0:
		return fmt.Errorf("--forget-hosts-after %v must not be negative", c.AbsentHostRetention)
	case c.StoreAheadMbit < 0:
		return fmt.Errorf("--store-ahead-mbit %d must not be negative", c.StoreAheadMbit)
	case c.LinkMbit < 0 || c.Slots < 0:
		return fmt.Errorf("--link-mbit %d and --slots %d must not be negative", c.LinkMbit, c.Slots)
	case min(c.Nice, c.HostNice) < -20 || max(c.Nice, c.HostNice) > 19:
		return fmt.Errorf("--nice %d and --host-nice %d must be from -20 to 19", c.Nice, c.HostNice)
	case len(c.Tokens.Admin) == 0 && (c.HasRole(api.RoleGateway) || c.AllowFaultInjection):
		return errors.New("set BURST_TOKEN to the cluster's administrator token, a long random string")
	case (c.HTTPCertificatePath == "") != (c.HTTPKeyPath == ""):
		return errors.New("--http-cert and --http-key must be given together")
	}
	return nil
}

// ParseStores returns the entries of Stores.
func (c Config) ParseStores() ([]*wire.Store, error) {
	if len(c.Stores) == 0 {
		return nil, errors.New("--stores must list the store nodes as NAME=HOST:PORT")
	}
	stores := make([]*wire.Store, len(c.Stores))
	for index, entry := range c.Stores {
		name, address, _ := strings.Cut(entry, "=")
		if _, _, err := net.SplitHostPort(address); err != nil || name == "" {
			return nil, fmt.Errorf("--stores entry %q must be NAME=HOST:PORT", entry)
		}
		stores[index] = &wire.Store{Name: name, Address: address}
	}
	return stores, nil
}

// getAdvertisedAddress returns where others reach a listener. For a wildcard address, the default
// host is the node's name.
func (c Config) getAdvertisedAddress(listenAddress string) (string, error) {
	host, port, err := net.SplitHostPort(listenAddress)
	if err != nil {
		return "", fmt.Errorf("listen address: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = c.Name
	}
	return net.JoinHostPort(cmp.Or(c.AdvertiseHost, host), port), nil
}

func (c Config) getNice() int {
	if c.HasRole(api.RoleHost) {
		return c.HostNice
	}
	return c.Nice
}

func (c Config) getLinkBitsPerSecond() int64 { return int64(c.LinkMbit) * 1e6 }
