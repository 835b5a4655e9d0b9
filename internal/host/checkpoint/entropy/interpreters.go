package entropy

import (
	"regexp"

	"github.com/prometheus/procfs"
)

// pythonSeedBytes is what Python's random draws for a generator without a seed.
const pythonSeedBytes = 2496

var (
	nodeFile   = regexp.MustCompile(`/(node|nodejs|libnode\.so[.\d]*)$`)
	pythonFile = regexp.MustCompile(`/((lib)?python[.\d]*t?(\.so[.\d]*)?|_random\.[^/]*so)$`)
)

// listInterpreterGenerators names the generators of Python or Node.js that only a bootstrap can renew.
func (o *libcObserver) listInterpreterGenerators(mappings []*procfs.ProcMap) []CallSite {
	const state = "a generator without the platform's preload; deploy again if an older release bundled it, or use the runtime "
	for _, mapping := range mappings {
		if mapping.Perms.Execute && nodeFile.MatchString(mapping.Pathname) {
			return []CallSite{{"Math.random and node:crypto", state + "nodejs, or #!/usr/bin/env node and poll with fetch or node:http"}}
		}
		for address, call := range o.calls {
			if call.drawsPythonSeed && contains(mapping, address) && pythonFile.MatchString(mapping.Pathname) {
				return []CallSite{{"Python's random", state + "python, or #!/usr/bin/env python3 and poll through the socket module"}}
			}
		}
	}
	return nil
}
