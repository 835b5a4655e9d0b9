// Command server is an HTTP server that knows nothing of functions.
package main

import (
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"syscall"
	"time"
)

func main() {
	http.HandleFunc("POST /events", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprintf(w, "served %s %d", body, rand.Uint64())
	})
	http.HandleFunc("/mirror/", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header()["Set-Cookie"] = []string{"a=1", "b=2"}
		w.Header().Set("X-Request", fmt.Sprint(r.Method, " ", r.RequestURI, " ", r.Header.Get("Cookie"), " ", r.Header.Get("Burst-Invocation-Id")))
		w.WriteHeader(http.StatusTeapot)
		_, _ = w.Write(body)
	})
	http.HandleFunc("/abort", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	http.HandleFunc("/exit", func(http.ResponseWriter, *http.Request) { os.Exit(3) })
	http.HandleFunc("/truncate", func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(conn, "HTTP/1.0 200 OK\r\n\r\nthe first half")
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		time.Sleep(time.Minute)
	})
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), nil))
}
