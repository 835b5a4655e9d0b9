//go:build thirdparty

package e2e

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestFunctionURLServesWebAdapters(t *testing.T) {
	goDirectory := t.TempDir()
	runCommand(t, exec.Command("go", "build", "-C", "testdata/goweb", "-o", filepath.Join(goDirectory, "bootstrap")))
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	for function, adapter := range map[string]struct{ path, runtime, handler string }{
		"serverless-http":    {"testdata/express", api.RuntimeNodeJS, "app.http"},
		"serverless-express": {"testdata/express", api.RuntimeNodeJS, "app.codegenie"},
		"httpadapter":        {goDirectory, api.RuntimeProvided, "httpadapter"},
		"algnhsa":            {goDirectory, api.RuntimeProvided, "algnhsa"},
	} {
		t.Run(function, func(t *testing.T) {
			deployment := client.Deployment{Function: function, Path: adapter.path}
			deployment.Runtime, deployment.Handler, deployment.URL = adapter.runtime, adapter.handler, api.URLPublic
			cluster.deploy(t, deployment)
			url := cluster.ClientConfig().Endpoints[0] + api.URLPathPrefix + function

			header := newHeader("Content-Type", "application/x-www-form-urlencoded", "Cookie", "session=ada")
			order := urlRequest{"POST", url + "/orders/42?seat=A%201&seat=B", "name=Ren%C3%A9e+X", header}.expect(t, 201)
			assert.JSONEq(t, `{"seats": ["A 1", "B"], "name": "Renée X", "cookie": "session=ada"}`, order.body)
			assert.Subset(t, order.header, http.Header{"Set-Cookie": {"a=1; Path=/", "b=2; Path=/; HttpOnly"}, "X-Order": {"42"}})

			const image = "\x89PNG\r\n\x00\xff\xfe"
			assert.Equal(t, image, urlRequest{"PUT", url + "/image", image, newHeader("Content-Type", "image/png")}.expect(t, 200).body)
			assert.Equal(t, "new", urlRequest{method: "GET", url: url + "/old"}.expect(t, 303).header.Get("Location"))
			urlRequest{method: "GET", url: url + "/missing"}.expect(t, 404)
		})
	}
}
