package network

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

type alertRecorder struct {
	net.Conn
	isAlert []bool
}

func (r *alertRecorder) Write(chunk []byte) (int, error) {
	r.isAlert = append(r.isAlert, isTLSAlert(chunk))
	return r.Conn.Write(chunk)
}

func TestOnlyTheCloseOfATLSConnectionIsAnAlert(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		recorder := &alertRecorder{Conn: conn}
		client := tls.Client(recorder, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
		_, err = client.Write([]byte("GET"))
		require.NoError(t, err)
		require.NotContains(t, recorder.isAlert, true)
		require.NoError(t, client.Close())
		require.True(t, recorder.isAlert[len(recorder.isAlert)-1])
	}
}
