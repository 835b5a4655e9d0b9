//go:build thirdparty

package corpus

import (
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

const benchmarkOrder = `{"order": "order-1", "seat": 3, "card": "4242", "email": "buyer@example.com", "cents": 5, "charge": "charge-1"}`

func formatURLEvent(method, path string) string {
	return fmt.Sprintf(`{"version": "2.0", "rawPath": %[2]q, "rawQueryString": "", "body": %[3]q,
		"headers": {"host": "shop.example", "content-type": "application/json"},
		"requestContext": {"http": {"method": %[1]q, "path": %[2]q, "sourceIp": "192.0.2.1"}}}`, method, path, benchmarkOrder)
}

// answerOrder stands for the provider, the mail service and the functions that a handler calls.
func answerOrder(w http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	fmt.Fprint(w, `{"statusCode": 200, "body": "{\"cents\": 5}", "charge": "charge-1", "MessageId": "message-1"}`)
}

// BenchmarkFirstInvocationOfApplications reports a sandbox's median CPU time for its restore, its first invocation and
// those from the hundredth on, the mean of those between, and the median of warm ones that must open their HTTP connections again.
// CHECKOUT_APPLICATION is the output of examples/checkout/build.sh. If that has a package
// named next, its index.handler must serve GET /seats/3.
func BenchmarkFirstInvocationOfApplications(b *testing.B) {
	directory := os.Getenv("CHECKOUT_APPLICATION") + "/"
	pythonPath, err := os.ReadFile(directory + "python-path")
	if err != nil {
		b.Skip("CHECKOUT_APPLICATION names no built application")
	}
	certificate, err := tls.LoadX509KeyPair(directory+"provider.pem", directory+"provider-key.pem")
	require.NoError(b, err)
	provider := httptest.NewUnstartedServer(http.HandlerFunc(answerOrder))
	provider.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	provider.StartTLS()
	defer provider.Close()
	redisAddress, interpreter := startRedis(b), strings.TrimSpace(string(pythonPath))
	const authorities = bundle.TaskRoot + "/authorities.pem"
	for _, application := range []struct{ name, runtime, handler, interpreter, event, server string }{
		{"shop", bundle.RuntimeNode, "index.handler", "", formatURLEvent("POST", "/orders"), ""},
		{"seats", bundle.RuntimePython, "seats.handler", interpreter, formatURLEvent("POST", "/seats/3/hold"), redisAddress},
		{"tickets", bundle.RuntimePython, "tickets.handler", interpreter, benchmarkOrder, provider.Listener.Addr().String()},
		{"payment", bundle.RuntimeProvided, "", "", benchmarkOrder, provider.Listener.Addr().String()},
		{"next", bundle.RuntimeNode, "index.handler", "", formatURLEvent("GET", "/seats/3"), ""},
	} {
		if _, err := os.Stat(directory + application.name); err != nil {
			continue
		}
		options := bundle.Options{Runtime: application.runtime, Handler: application.handler, Interpreter: application.interpreter}
		language := newSuite(options, copyPaths(directory+application.name+"/."))
		for _, variant := range []string{"default", "primed"} {
			b.Run(application.name+"/"+variant, func(b *testing.B) {
				f := language.newFunction(b, application.handler)
				f.spec.MemoryMB, f.spec.Timeout, f.spec.AllowEgress = 512, waitTimeout, strings.Fields(application.server)
				maps.Copy(f.spec.Env, runtimeapi.CallEnvironment())
				maps.Copy(f.spec.Env, map[string]string{
					"NODE_ENV": "production", "REDIS_URL": "redis://:secret@" + redisAddress, "PROVIDER_URL": provider.URL, "AWS_EC2_METADATA_DISABLED": "true",
					"AWS_ENDPOINT_URL_SESV2": provider.URL, "AWS_CA_BUNDLE": authorities, "SSL_CERT_FILE": authorities, "SSL_CERT_DIR": "/absent",
				})
				if variant == "primed" {
					f.spec.PrimeEvents = [][]byte{[]byte(application.event)}
				}
				selected := f.deployAs(barrier.Full)
				require.Empty(b, selected.causes)
				measureInvocations(b, selected.restore, application.event, provider.CloseClientConnections)
			})
		}
	}
}

func measureInvocations(b *testing.B, restore func() process, event string, closeConnections func()) {
	const settleTime, learningCopyCount, warmIndex, warmCount = 5 * time.Millisecond, 4, 99, 21
	var privateBytes int64
	// measureCopy returns the CPU time of the restore, and then that of each invocation.
	measureCopy := func(invocationCount int) []time.Duration {
		restored := restore()
		defer restored.Kill()
		require.NoError(b, restored.WaitIdle(b.Context(), waitTimeout, nil))
		time.Sleep(4 * settleTime)
		total := restored.GetCPUTime()
		times := []time.Duration{total}
		for index := range invocationCount {
			answerCall := answerOrder
			if index >= warmIndex+warmCount {
				closeConnections()
				time.Sleep(settleTime)
				var once sync.Once
				answerCall = func(w http.ResponseWriter, request *http.Request) {
					once.Do(func() { w.Header().Set("Connection", "close") })
					answerOrder(w, request)
				}
			}
			result, err := restored.Invoke(b.Context(), runtimeapi.Invocation{ID: "id", Event: []byte(event), Timeout: waitTimeout, Calls: http.HandlerFunc(answerCall)})
			require.NoError(b, err)
			require.Empty(b, result.FunctionError, "%s", result.Body)
			time.Sleep(settleTime)
			previous := total
			total = restored.GetCPUTime()
			times = append(times, total-previous)
		}
		privateBytes = restored.GetPrivateBytes()
		return times
	}
	reused := measureCopy(warmIndex + 2*warmCount)
	var laterTotal time.Duration
	for _, elapsed := range reused[2 : 1+warmIndex] {
		laterTotal += elapsed
	}
	samples := map[string][]time.Duration{
		"later-ms": {laterTotal / (warmIndex - 1)}, "warm-ms": reused[1+warmIndex:][:warmCount], "reconnected-ms": reused[1+warmIndex+warmCount:],
	}
	for range learningCopyCount {
		measureCopy(1)
	}
	for b.Loop() {
		times := measureCopy(1)
		samples["restore-ms"], samples["first-ms"] = append(samples["restore-ms"], times[0]), append(samples["first-ms"], times[1])
	}
	for unit, times := range samples {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1e3, unit)
	}
	b.ReportMetric(float64(privateBytes>>10), "private-KiB")
	b.ReportMetric(0, "ns/op")
}
