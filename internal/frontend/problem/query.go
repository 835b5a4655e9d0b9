package problem

import (
	"net/http"
	"net/url"
)

// CheckQuery refuses a query from which url.URL.Query would drop a parameter, so that a request never runs with its default.
func CheckQuery(r *http.Request) error {
	if r.URL.RawQuery == "" {
		return nil
	}
	if _, err := url.ParseQuery(r.URL.RawQuery); err != nil {
		return New(http.StatusBadRequest, "the query is malformed: %v", err)
	}
	return nil
}
