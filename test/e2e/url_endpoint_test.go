package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// A site's proxy maps every path to its function URL, whose responses name an invocation and a version as the API's do.
func TestClientRefusesAnEndpointThatIsAFunctionURL(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, CombineRoles: true})
	deployment := newPythonDeployment(t, "shop", constantSource)
	deployment.URL = api.URLPublic
	_, err := c.client.Deploy(newContext(t), deployment)
	require.NoError(t, err)
	config := c.ClientConfig()
	config.Endpoints = []string{config.Endpoints[0] + api.URLPathPrefix + "shop"}
	misdirected, err := client.New(config)
	require.NoError(t, err)
	defer misdirected.Close()

	const expectedError = "a function URL sent it"
	_, err = misdirected.Replay(newContext(t), "ticket", "order-1")
	assert.ErrorContains(t, err, expectedError, "Replay")
	_, err = misdirected.Invoke(newContext(t), client.Request{Function: "ticket", ID: "url:order-2"})
	assert.ErrorContains(t, err, expectedError, "Invoke")
	_, err = misdirected.Submit(newContext(t), client.Request{Function: "ticket"}, 0)
	assert.ErrorContains(t, err, expectedError, "Submit without an ID")
}
