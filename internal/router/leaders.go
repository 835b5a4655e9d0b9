package router

// ListShardLeaders returns the addresses whose last announcement claims a shard. Unlike a route, a claim ends when its store gives it up
// or lacks a quorum.
func (r *Router) ListShardLeaders() (addresses []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for address, announcement := range r.announcements {
		for groupID := range announcement.Terms {
			if groupID != CatalogGroup && groupID != DirectoryGroup && announcement.ClusterId == r.clusterID && !announcement.LacksQuorum {
				addresses = append(addresses, address)
				break
			}
		}
	}
	return addresses
}
