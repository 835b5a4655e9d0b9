package replication

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// A store's active version is that of the directory which its engine has adopted. The directory precedes every later message on a
// link, and its format tag every later write, so a disk holds nothing of a version above its tag.

func (s *adminService) FinalizeUpgrade(ctx context.Context, request *wire.FinalizeUpgradeRequest) (*wire.FinalizeUpgradeResponse, error) {
	response := &wire.FinalizeUpgradeResponse{}
	_, err := s.changeDirectory(ctx, func(e *engine) (proposal *Proposal, err error) {
		response.ClusterVersion, proposal, err = e.submitFinalization(request.MemberVersions)
		return proposal, err
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (e *engine) submitFinalization(memberVersions map[string]uint32) (version uint32, _ *Proposal, _ error) {
	l := e.replicas[router.DirectoryGroup].leadership
	if l == nil {
		return 0, nil, router.NotLeaderError(router.DirectoryGroup)
	}
	versions := map[string]uint32{}
	maps.Copy(versions, memberVersions)
	for _, entry := range e.directory.Entries {
		if isExpected(entry) { // Another process may have other roles under the store's name.
			storeVersion := e.getSupportedVersion(getStoreID(entry.Name))
			versions[entry.Name], version = min(storeVersion, cmp.Or(versions[entry.Name], storeVersion)), max(version, storeVersion)
		}
	}
	if version = max(version, slices.Max(slices.Collect(maps.Values(versions)))); version <= e.directory.ClusterVersion {
		return e.directory.ClusterVersion, nil, nil
	}
	var obstacles []string
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		if versions[name] == 0 {
			obstacles = append(obstacles, name+" is down, so start or drain it")
		} else if versions[name] < version {
			obstacles = append(obstacles, fmt.Sprintf("%s supports up to %d, so upgrade it, or `burst forget` it if it is gone", name, versions[name]))
		}
	}
	if len(obstacles) > maxListedObstacleCount {
		obstacles = append(obstacles[:maxListedObstacleCount], fmt.Sprintf("and %d more nodes", len(obstacles)-maxListedObstacleCount))
	}
	if len(obstacles) > 0 {
		return 0, nil, status.Errorf(codes.FailedPrecondition, "the cluster cannot be finalized at version %d: %s", version, strings.Join(obstacles, "; "))
	}
	next := makeNextDirectory(e.directory)
	next.ClusterVersion = version
	return version, l.group.Submit(mustMarshal(next)), nil
}

const maxListedObstacleCount = 10

// getSupportedVersion returns the highest cluster version of a live store's binary, or zero.
func (e *engine) getSupportedVersion(storeID uint64) uint32 {
	if storeID == e.storeID {
		return e.config.Endpoint.GetSupportedVersion()
	}
	if p := e.peers[storeID]; p != nil && p.isLive() && p.link != nil {
		return p.link.hello.SupportedVersion
	}
	return 0
}

// makeFormatTag returns the value of formatKey for data of a version, once this binary has opened it.
func makeFormatTag(version uint32) []byte { return []byte{byte(max(version, clusterversion.Oldest))} }

func writeDirectory(batch *pebble.Batch, directory *wire.StoreDirectory) {
	mustSucceed(batch.Set(formatKey, makeFormatTag(directory.ClusterVersion), nil))
	writeMessage(batch, directoryKey, directory)
}
