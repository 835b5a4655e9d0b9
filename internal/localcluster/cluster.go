// Package localcluster runs a whole cluster on one machine, each node as its own process, and
// injects faults into it.
//
// There is no supervisor. The file cluster.json in the cluster's directory is the only state, so any
// process can open a cluster that another one started.
package localcluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/client"
)

const (
	descriptionFile    = "cluster.json"
	descriptionVersion = 1
)

// Description is the content of cluster.json.
type Description struct {
	FormatVersion int `json:"format_version"`
	// Token may administer the cluster; InvokeToken may only invoke functions.
	Token       string   `json:"token"`
	InvokeToken string   `json:"invoke_token"`
	Gateways    []string `json:"gateways"`
	Nodes       []Node   `json:"nodes"`
}

// Node describes one process.
type Node struct {
	Name       string   `json:"name"`
	Roles      []string `json:"roles"`
	Zone       string   `json:"zone,omitempty"`
	PID        int      `json:"pid"`
	MetricsURL string   `json:"metrics_url"`
	// URL is set for gateways.
	URL string `json:"url,omitempty"`

	// StartTime tells the process from a later one with the same PID. It is in clock ticks since boot.
	StartTime   uint64 `json:"start_time"`
	HTTPAddress string `json:"http_address"`
	// Command starts the node, with Env added to the environment.
	Command []string `json:"command"`
	Env     []string `json:"env,omitempty"`
	// CPUs confines the node and its sandboxes, in the list format of taskset(1).
	CPUs string `json:"cpus,omitempty"`

	// logOffset is where the output of the process begins in its log, if this process started it.
	logOffset int64
}

// HasRole reports whether the node has a role.
func (n Node) HasRole(role string) bool { return slices.Contains(n.Roles, role) }

// Cluster is a handle to a local cluster. It is safe for concurrent use.
type Cluster struct {
	directory string
	// detach lets the nodes that this handle starts outlive this process.
	detach bool
	// initial is the description when the handle was created. Only process IDs change later.
	initial Description
	// volumes maps the name of a node to its *volume.
	volumes sync.Map
}

// Open returns a handle to the cluster in directory. Nodes that it restarts outlive this process.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: directory, detach: true}
	if c.initial, err = c.Describe(); err != nil {
		return nil, err
	}
	return c, nil
}

// Directory returns the cluster's directory.
func (c *Cluster) Directory() string { return c.directory }

// DataDirectory returns the directory in which a node keeps its data.
func (c *Cluster) DataDirectory(name string) string { return filepath.Join(c.directory, name, "data") }

// LogPath returns the file that receives a node's output.
func (c *Cluster) LogPath(name string) string { return filepath.Join(c.directory, name, "node.log") }

// ListNodes returns the nodes as they were when the handle was created. GetNode has current process IDs.
func (c *Cluster) ListNodes() []Node { return slices.Clone(c.initial.Nodes) }

// NodeNames returns the names of the nodes that have a role.
func (c *Cluster) NodeNames(role string) []string {
	var names []string
	for _, node := range c.initial.Nodes {
		if node.HasRole(role) {
			names = append(names, node.Name)
		}
	}
	return names
}

// IsStopped reports whether no node is running.
func (c *Cluster) IsStopped() bool {
	description, _ := c.Describe() // without a description, no node is known
	return !slices.ContainsFunc(description.Nodes, Node.IsRunning)
}

// ClientConfig returns the gateways and the administrator's token.
func (c *Cluster) ClientConfig() client.Config {
	return client.Config{Endpoints: c.initial.Gateways, Token: c.initial.Token}
}

// NewClient returns a client for all gateways.
func (c *Cluster) NewClient() (*client.Client, error) { return client.New(c.ClientConfig()) }

// Describe reads the cluster's current description.
func (c *Cluster) Describe() (description Description, err error) {
	path := filepath.Join(c.directory, descriptionFile)
	content, err := os.ReadFile(path)
	if err != nil {
		return description, fmt.Errorf("no cluster in %s (start one with `burst cluster up`): %w", c.directory, err)
	}
	if err := json.Unmarshal(content, &description); err != nil {
		return description, fmt.Errorf("parse %s: %w", path, err)
	}
	if description.FormatVersion != descriptionVersion {
		return description, fmt.Errorf("%s has format version %d, expected %d", path, description.FormatVersion, descriptionVersion)
	}
	return description, nil
}

// updateDescription saves the description that update returns, unless it fails. It excludes other writers, in this
// process and in others.
func (c *Cluster) updateDescription(update func(current Description, readErr error) (Description, error)) error {
	directory, err := os.Open(c.directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", c.directory, err)
	}
	description, err := update(c.Describe())
	if err != nil {
		return err
	}
	content, _ := json.MarshalIndent(description, "", "  ") // the type has no field that can fail
	return renameio.WriteFile(filepath.Join(c.directory, descriptionFile), append(content, '\n'), 0o600)
}

// GetNode reads a node's current description.
func (c *Cluster) GetNode(name string) (Node, error) {
	description, err := c.Describe()
	if index := description.findNode(name); index >= 0 {
		return description.Nodes[index], err
	}
	return Node{}, cmp.Or(err, fmt.Errorf("the cluster has no node %q (`burst status` lists them)", name))
}

// findNode returns an index, or -1.
func (d Description) findNode(name string) int {
	return slices.IndexFunc(d.Nodes, func(node Node) bool { return node.Name == name })
}
