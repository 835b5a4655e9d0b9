package origin_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func TestUploadFailsOnlyAfterAPermanentErrorAndNamesIt(t *testing.T) {
	for code, test := range map[string]struct {
		method      string
		statusCode  int
		isPermanent bool
	}{
		"AccessDenied":            {http.MethodGet, http.StatusForbidden, true},
		"KMS.DisabledException":   {http.MethodPut, http.StatusBadRequest, true},
		"KMS.ThrottlingException": {http.MethodPut, http.StatusBadRequest, false},
	} {
		t.Run(code, func(t *testing.T) {
			bucket, cluster, hashes := startBucketWithVersion(t, origintest.WaitTimeout)
			key := chunkKeyPrefix + hashes[0].String()
			chunks := chunktest.Set{Hashes: []chunk.Hash{hashes[0]}, Stored: [][]byte{bucket.GetObject(key)}}
			bucket.SetObject(key, nil)
			var refusalCount atomic.Int32
			bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
				isAffected := request.Method == test.method && strings.HasSuffix(request.URL.Path, key) && (test.method == http.MethodPut || bucket.GetObject(key) != nil)
				if !isAffected || !test.isPermanent && refusalCount.Add(1) > 3 {
					server.ServeHTTP(writer, request)
					return
				}
				writer.WriteHeader(test.statusCode)
				fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>refused</Message></Error>", code)
			})
			if _, err := origintest.UploadSets(t.Context(), origin.NewUploader(cluster.Client, cluster), chunks); test.isPermanent {
				require.ErrorContains(t, err, code)
			} else {
				require.NoError(t, err)
			}
		})
	}
}
