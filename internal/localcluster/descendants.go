package localcluster

// ListDescendants returns the processes below the node's, parents first. A host's are its helpers and its sandboxes.
func (n Node) ListDescendants() []int { return listDescendants(n.PID) }
