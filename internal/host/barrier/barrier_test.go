package barrier

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAcceptedSiteNamesWholeWordsOfTheInnermostFrame(t *testing.T) {
	draw := Barrier{Kind: Draw, Location: "shop/codes.py:30 from app.py:4"}
	for site, expected := range map[string]bool{
		"shop": true, "shop/": true, "codes.py": true, "shop/codes.py:30": true, "codes.py:3": false, "odes.py": false, "app.py": false, "\xff": false,
	} {
		assert.Equal(t, expected, draw.IsAccepted([]string{site}), site)
	}
}

func TestRemedyOffersAcceptanceExactlyIfItWorks(t *testing.T) {
	for _, kind := range []Kind{Draw, Clock, Connection, File, Pending, State} {
		for _, location := range []string{"initialization", "math/rand.NewSource", "main.(*pool).fill (libc.so.6)", "/tmp/seats", "index.js:2:42"} {
			found, expected := Barrier{Kind: kind, Location: location + " from app.py:4"}, kind == Draw || kind == File
			assert.Equal(t, expected, found.IsAccepted([]string{location}), found)
			if expected {
				assert.Contains(t, found.GetRemedy(), `--accept-shared-random "`+location+`"`)
			} else {
				assert.NotContains(t, found.GetRemedy(), "--accept-shared-random")
			}
		}
	}
}
