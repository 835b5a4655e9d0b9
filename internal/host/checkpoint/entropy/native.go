package entropy

import (
	"bytes"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const deviceLocation = "a read of /dev/urandom"

var (
	nodeFile = regexp.MustCompile(`/(node|nodejs|libnode\.so[.\d]*)$`)
	// interpreterFile matches the code whose draws are harmless until a bootstrap begins to observe them.
	interpreterFile = regexp.MustCompile(`^/var/lang/bin/|/(node|nodejs|python[.\d]*t?|lib(python|node|uv)[-.\d][^/]*|_random\.[^/]*so)$`)
)

// nativeCall identifies the draws of one length that return to one address.
type nativeCall struct {
	returnAddress, byteCount uint64
	readsDevice              bool
}

// nativeSite describes a nativeCall while its library is still loaded.
type nativeSite struct {
	location      string
	isInterpreter bool
	// isClassified is set for a draw that is harmless or reported if the process has a bootstrap.
	isClassified bool
	// allowlistIndex is that of its entry in harmlessNativeDraws, or -1.
	allowlistIndex int
}

func (o *libcObserver) recordCall(memory io.ReaderAt, call nativeCall, registers unix.PtraceRegs) {
	site, isKnown := o.sites[call]
	if !isKnown && len(o.sites) == maxCallSiteCount {
		site = nativeSite{location: wholeProcess, allowlistIndex: -1}
	} else if !isKnown {
		site = o.describeCall(call)
		o.sites[call] = site
	}
	if site.allowlistIndex >= 0 {
		o.allowedCounts[site.allowlistIndex]++
		if maxCount := harmlessNativeDraws[site.allowlistIndex].maxCount; maxCount == 0 || o.allowedCounts[site.allowlistIndex] <= maxCount {
			return
		}
	}
	site.isClassified = o.marks.isInClassifiedCall(registers) || site.isInterpreter && !o.marks.hasBegun
	if slices.Contains(o.unlistedSites, site) {
		return
	}
	if site.isClassified || !o.isCalledByResolver(memory, registers) && (!site.isInterpreter || !o.isSeedingOpenSSL(memory, registers, call.returnAddress)) {
		o.addSite(site)
	}
}

func (o *libcObserver) addSite(site nativeSite) {
	if len(o.unlistedSites) >= maxCallSiteCount {
		site = nativeSite{location: wholeProcess}
	}
	if !slices.Contains(o.unlistedSites, site) {
		o.unlistedSites = append(o.unlistedSites, site)
	}
}

// recordUnwinding counts one stack trace. Reaching the limit is a barrier.
func (o *libcObserver) recordUnwinding() (isOverLimit bool) {
	if o.unwindingCount++; o.unwindingCount > maxHitCount {
		o.addSite(nativeSite{location: wholeProcess})
	}
	return o.unwindingCount > maxHitCount
}

func formatNativeLocation(function, fileName string) string {
	return strings.ToValidUTF8(fmt.Sprintf("%.*s (%s)", maxNameBytes, function, fileName), "?")
}

func (o *libcObserver) describeCall(call nativeCall) nativeSite {
	mappings := listMappings(o.pid)
	mapping := findCode(mappings, call.returnAddress)
	if mapping == nil || mapping.Inode == 0 {
		return nativeSite{location: "generated code", allowlistIndex: -1}
	}
	fileName := path.Base(mapping.Pathname)
	site := nativeSite{isInterpreter: !call.readsDevice && interpreterFile.MatchString(mapping.Pathname), allowlistIndex: -1}
	if site.isInterpreter && nodeFile.MatchString(mapping.Pathname) { // it may contain OpenSSL, and is too large for a search
		site.location, o.openSSLCode = fileName, append(o.openSSLCode, mapping)
		return site
	}
	site.allowlistIndex = slices.IndexFunc(harmlessNativeDraws, func(entry harmlessNativeDraw) bool {
		// An interpreter draws for the function too, so a library that it contains explains none of its draws.
		return (!site.isInterpreter || entry.file != anyFile || entry.isOpenSSLSeed) &&
			(entry.byteCount == 0 || entry.byteCount == call.byteCount) && entry.file.MatchString(fileName) &&
			slices.ContainsFunc(mappings, func(loaded *procfs.ProcMap) bool { return strings.HasSuffix(loaded.Pathname, entry.loadedFile) }) &&
			(entry.text == "" || containsText(o.pid, mapping, entry.text))
	})
	if site.allowlistIndex >= 0 && harmlessNativeDraws[site.allowlistIndex].isOpenSSLSeed {
		o.openSSLCode = append(o.openSSLCode, mapping)
	}
	if site.isInterpreter && call.byteCount != hashSeedBytes {
		site.location = fileName
		return site
	}
	function := deviceLocation
	if IsRubyInterpreter(fileName) && !call.readsDevice {
		function = "rand, Random or SecureRandom"
	} else if !call.readsDevice {
		function = o.findFunctionName(mapping, call.returnAddress)
	}
	site.location = formatNativeLocation(function, fileName)
	return site
}

// findFunctionName returns the offset of returnAddress in its file if no symbol covers it.
func (o *libcObserver) findFunctionName(mapping *procfs.ProcMap, returnAddress uint64) string {
	functions := readSymbols(o.pid, mapping, elf.STT_FUNC)
	if index := slices.IndexFunc(functions, func(symbol elf.Symbol) bool { return returnAddress-1-symbol.Value < symbol.Size }); index >= 0 {
		return functions[index].Name
	}
	return fmt.Sprintf("offset %#x", returnAddress-uint64(mapping.StartAddr)+uint64(mapping.Offset))
}

// findCaller returns the innermost address of code outside the C library, for a thread in a system call.
func (o *libcObserver) findCaller(memory io.ReaderAt, registers unix.PtraceRegs) uint64 {
	if returnAddress := readWord(memory, registers.Rsp); o.syscallFunction.contains(registers.Rip) { // it has no stack frame
		return returnAddress
	}
	mappings := listMappings(o.pid)
	for _, word := range append([]uint64{registers.Rip}, listStackWords(memory, registers)...) {
		if mapping := findCode(mappings, word); mapping != nil && !isLibc(mapping) {
			return word
		}
	}
	return registers.Rip
}

// reportDraws adds a barrier for each call site that is not harmless.
func (o *libcObserver) reportDraws(hasBootstrap bool, findings *Findings) {
	for _, site := range o.unlistedSites {
		if !site.isClassified || !hasBootstrap {
			findings.addBarrier(site.location, randomValue)
		}
	}
}

// isCalledByResolver recognizes c-ares, which some builds of Node.js load or link. It keeps random IDs for DNS queries.
func (o *libcObserver) isCalledByResolver(memory io.ReaderAt, registers unix.PtraceRegs) bool {
	words := listStackWords(memory, registers)
	isOnStack := func(code Span) bool { return slices.ContainsFunc(words, code.contains) }
	return slices.ContainsFunc(listMappings(o.pid), func(mapping *procfs.ProcMap) bool {
		return mapping.Perms.Execute && slices.ContainsFunc(o.listResolverCode(mapping), isOnStack)
	})
}

func (o *libcObserver) listResolverCode(mapping *procfs.ProcMap) []Span {
	if strings.HasPrefix(path.Base(mapping.Pathname), "libcares.so") {
		return []Span{getSpan(mapping)}
	}
	code, isKnown := o.resolverCode[mapping.StartAddr]
	if !isKnown && nodeFile.MatchString(mapping.Pathname) {
		for _, symbol := range readSymbols(o.pid, mapping, elf.STT_FUNC) {
			if strings.HasPrefix(symbol.Name, "ares_") {
				code = append(code, Span{symbol.Value, symbol.Size})
			}
		}
		o.resolverCode[mapping.StartAddr] = code
	}
	return code
}

// containsText searches the file of a mapping.
func containsText(pid int, mapping *procfs.ProcMap, text string) bool {
	file, err := os.Open(getMappedPath(pid, mapping))
	if err != nil {
		return false
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxTableBytes)) // a part is enough
	return bytes.Contains(content, []byte(text))
}
