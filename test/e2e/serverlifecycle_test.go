package e2e

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// lifecycleServerSource widens two races: it logs 5 ms after a response, and its crash lasts until the next connection arrives.
const lifecycleServerSource = `
const spin = (milliseconds) => { for (const end = Date.now() + milliseconds; Date.now() < end; ); };
const server = require("http").createServer((request, response) => {
  const [, route, argument] = request.url.split("/");
  if (route === "early") {
    response.writeHead(401).end("x".repeat(1e6));
  } else if (route === "log") {
    response.writeHead(Number(argument)).end();
    setImmediate(() => { spin(5); console.log("finished", request.headers["burst-invocation-id"]); });
  } else if (route === "connect") {
    const database = require("net").connect(argument, "127.0.0.1", () => response.end());
    database.on("data", () => { server.prependListener("connection", () => process.exit(1)); database.write("crashing"); });
  } else {
    response.end("served");
  }
}).listen(process.env.PORT);
`

func TestServerBeforeAndAfterARequest(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	database, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer database.Close()
	deployment := newServerDeployment("shop", writeFiles(t, map[string]string{"server.js": lifecycleServerSource}), api.RuntimeNodeJS, "server.js")
	deployment.NoReuse, deployment.URL, deployment.AllowEgress = false, api.URLPublic, []string{database.Addr().String()}
	deployment.TimeoutMs = uint32(time.Minute.Milliseconds())
	deployment.AllowInvoke = []string{"shop"} // A caller's result always waits for the next poll, and its sandbox ends after a 5xx.
	c.deploy(t, deployment)
	baseURL := c.ClientConfig().Endpoints[0] + api.URLPathPrefix + "shop"

	t.Run("a response is complete although the request's body is unread", func(t *testing.T) {
		for range 40 {
			response := urlRequest{method: http.MethodPost, url: baseURL + "/early", body: strings.Repeat("u", 1e6)}.expect(t, http.StatusUnauthorized)
			require.Equal(t, int(1e6), len(response.body))
		}
	})
	t.Run("output that follows a response belongs to its invocation", func(t *testing.T) {
		for _, status := range []int{500, 200, 500, 200} {
			id := urlRequest{method: http.MethodGet, url: fmt.Sprint(baseURL, "/log/", status)}.expect(t, status).header.Get(api.HeaderInvocationID)
			assert.Equal(t, "finished "+id, strings.TrimSpace(runCommand(t, c.newCommand(t, "logs", "shop", id))))
		}
	})
	t.Run("a server that is crashing gets no request", func(t *testing.T) {
		urlRequest{method: http.MethodGet, url: fmt.Sprint(baseURL, "/connect/", database.Addr().(*net.TCPAddr).Port)}.expect(t, http.StatusOK)
		conn, err := database.AcceptTCP()
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte("shutting down"))
		require.NoError(t, err)
		// A sandbox that is frozen already does not answer, and reads the message when the next request thaws it.
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Second)))
		_, _ = conn.Read(make([]byte, 1))
		response := urlRequest{method: http.MethodGet, url: baseURL + "/"}.expect(t, http.StatusOK)
		assert.Equal(t, []string{"served", "1"}, []string{response.body, response.header.Get(api.HeaderAttempt)})
	})
}
