package main

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
)

// newDescriptors uses a half-read file, and a pipe on which a goroutine was
// waiting through epoll.
func newDescriptors() handler {
	file := must(os.Open("certificate.pem"))
	must(file.Seek(40, io.SeekStart))
	reader, writer, err := os.Pipe()
	check(err)
	lines := make(chan string)
	go func() {
		for scanner := bufio.NewScanner(reader); scanner.Scan(); {
			lines <- scanner.Text()
		}
	}()
	must(writer.WriteString("first "))
	return func(step int) any {
		must(fmt.Fprintln(writer, step))
		return []any{<-lines, must(io.ReadAll(io.LimitReader(file, 10)))}
	}
}

func newSubprocesses() handler {
	runShell := func(step int) any {
		return string(must(exec.Command("sh", "-c", fmt.Sprintf("echo %d >> /tmp/log; sort -r /tmp/log", step)).Output()))
	}
	runShell(9)
	return runShell
}

// newLoopback serves and fetches HTTPS on the sandbox's own loopback.
func newLoopback() handler {
	return func(step int) any {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			must(w.Write(must(io.ReadAll(r.Body))))
		}))
		defer server.Close()
		return readBody(must(server.Client().Post(server.URL, "text/plain", strings.NewReader(fmt.Sprint(step)))))
	}
}

func readBody(response *http.Response) string {
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}
