package origin_test

import (
	"net/http"
	"testing"
)

func TestBucketThatCannotBeListedIsAProblemUntilItAnswers(t *testing.T) {
	// 418 stands for any error that may be transient. The client does not retry it.
	for statusCode, expectedProblem := range map[int]string{http.StatusForbidden: "HTTP 403", http.StatusTeapot: "HTTP 418"} {
		bucket, cluster, _ := startBucketWithVersion(t, pollInterval)
		bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.URL.Query().Has("list-type") {
				writer.WriteHeader(statusCode)
				return
			}
			server.ServeHTTP(writer, request)
		})
		waitForProblem(t, cluster, expectedProblem)
		refuseRequests(bucket, "no such path", statusCode)
		cluster.WaitFullyReplicated()
	}
}
