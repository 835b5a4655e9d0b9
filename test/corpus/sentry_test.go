//go:build thirdparty

package corpus

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
)

var pythonSentry = newSuite(bundle.Options{Runtime: bundle.RuntimePython, Handler: "use_numpy.handler", Interpreter: "/usr/bin/python3"},
	copyPaths(listDebianPackages("sentry_sdk", "urllib3", "certifi", "six.py")...))

func TestSentryReportsErrorsBeforeTheirResults(t *testing.T) {
	t.Parallel()
	reports := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, err := gzip.NewReader(r.Body); assert.NoError(t, err) {
			report, _ := io.ReadAll(body)
			reports <- string(report)
		}
	}))
	defer server.Close()
	f := pythonSentry.newInlineFunction(t, ".py", `
import os, sentry_sdk
from sentry_sdk.integrations.aws_lambda import AwsLambdaIntegration
sentry_sdk.init(f"http://key@{os.environ['SENTRY']}/1", integrations=[AwsLambdaIntegration()], ca_certs="certificate.pem", shutdown_timeout=60)
def handler(event, context): return 6 // event`)
	f.spec.AllowEgress = []string{server.Listener.Addr().String()}
	f.spec.Env["SENTRY"] = f.spec.AllowEgress[0]

	restored := f.takeSnapshot()()
	require.Equal(t, "3", restored.call("2"))
	require.Equal(t, "ZeroDivisionError", restored.invoke("0").FunctionError)
	require.Len(t, reports, 1)
	report := <-reports
	require.Contains(t, report, "ZeroDivisionError")
	require.Contains(t, report, `"aws_request_id":"id-1"`)
}
