package main

import (
	"fmt"
	"slices"

	"github.com/burst-runtime/burst/api"
)

// drainingGateway follows a node's gateway role during a drain. A gateway that is down may only be cut off or paused, and still hold its requests.
type drainingGateway struct {
	name   string
	isDown bool
	// hasAnswered is set if the gateway has answered during its drain, and hadWork is from its last answer.
	hasAnswered, hadWork bool
}

// observeStatus returns a problem while a gateway is down that last reported work, or that has not answered and has an open port.
func (g *drainingGateway) observeStatus(status api.Status) (problems []string) {
	g.isDown = false
	isPortOpen := false
	for _, node := range slices.Concat(status.Nodes, status.AbsentNodes) {
		if node.Name == g.name && slices.Contains(node.Roles, api.RoleGateway) {
			if g.isDown = node.Down; !node.IsWorkUnknown {
				if node.Down {
					isPortOpen = node.RemainingWork != ""
				} else {
					g.hasAnswered, g.hadWork = node.Draining, node.RemainingWork != ""
				}
			}
		}
	}
	if g.isDown && (g.hadWork || isPortOpen && !g.hasAnswered) {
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
