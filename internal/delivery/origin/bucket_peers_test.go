package origin_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func TestMoveOfTheOriginLosesNoUpload(t *testing.T) {
	for name, newPrefix := range map[string]string{"another server": "prefix", "another prefix": "moved"} {
		t.Run(name, func(t *testing.T) {
			source, target := origintest.StartMemoryBucket(t), origintest.StartMemoryBucket(t)
			cluster := origintest.StartCluster(t, origintest.Config{URL: source.GetURL("prefix")})
			first, _ := buildVersion(t, cluster, 1)
			cluster.SetRoots(listRoots(first))
			cluster.WaitFullyReplicated()
			for _, key := range source.ListKeys("") {
				target.SetObject(newPrefix+strings.TrimPrefix(key, "prefix"), source.GetObject(key))
			}
			cluster.SetURL(target.GetURL(newPrefix))
			moveStore := func(index int) {
				cluster.Nodes[index].Stop()
				cluster.Restart(index)
			}

			moveStore(0)
			waitForProblem(t, cluster, "give every store the same --origin")
			second, secondHashes := buildVersion(t, cluster, 2)
			cluster.SetRoots(listRoots(first, second))

			moveStore(1)
			waitForProblem(t, cluster, "give every store the same --origin")
			sourceKeys := source.ListKeys(chunkKeyPrefix)
			for seed := range uint64(16) {
				cluster.Upload(chunktest.GenerateSet(10+seed, 1, 100))
			}
			require.Equal(t, sourceKeys, source.ListKeys(chunkKeyPrefix))
			require.Eventually(t, func() bool {
				return !cluster.IsFullyReplicated() && countCopies(t, cluster, 1, secondHashes) == len(secondHashes)
			}, origintest.WaitTimeout, pollInterval)

			moveStore(2)
			cluster.WaitFullyReplicated()
		})
	}
}
