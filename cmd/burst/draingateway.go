package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/api"
)

// drainingGateway follows a node's gateway role during a drain. A gateway that is down may only be cut off or paused, and still hold its requests.
type drainingGateway struct {
	name   string
	isDown bool
	// hadWork is set by a status that reports work, and cleared only by an answer of the gateway.
	hadWork bool
}

// observeStatus returns a problem while a gateway that last reported work is down.
func (g *drainingGateway) observeStatus(status api.Status) (problems []string) {
	g.isDown = false
	for _, node := range slices.Concat(status.Nodes, status.AbsentNodes) {
		if node.Name == g.name && slices.Contains(node.Roles, api.RoleGateway) {
			if g.isDown = node.Down; !strings.HasPrefix(node.RemainingWork, api.UnknownWorkPrefix) {
				g.hadWork = node.RemainingWork != "" || node.Down && g.hadWork
			}
		}
	}
	if g.isDown && g.hadWork {
		return []string{fmt.Sprintf("%s is down, and may still hold requests; if its process has ended, run `burst forget %[1]s`", g.name)}
	}
	return nil
}

func (g *drainingGateway) describeCompletion() string {
	if g.isDown {
		return g.name + " is drained, but it is down, so its open requests are unknown. If it still runs, stop it with SIGTERM."
	}
	return g.name + " can be stopped."
}
