package httplimit

import (
	"hash/maphash"
	"net"
	"net/http"
	"strings"
)

// maxKnownSenders bounds Limiter.knownSenders. Only a valid signature adds one.
const maxKnownSenders = 16 << 10

// senderID is a hash of a signed request's IP address and access key ID. It selects what is displaced, and authorizes nothing.
type senderID uint64

var senderSeed = maphash.MakeSeed()

func computeSenderID(r *http.Request) senderID {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)                  // the server has set it
	keyID, _, _ := strings.Cut(r.Header.Get("Authorization"), "/") // with the algorithm before it, and without the date after it
	return senderID(maphash.Comparable(senderSeed, [2]string{host, keyID}))
}

// listDisplaceableUploadsLocked returns the uploads, oldest first, of the accounts that hold at least as much as account.
//
// Those of senders that have proved a signature are left out, unless they are the majority of these: a new sender must also
// find room in an overload by known ones.
func (l *Limiter) listDisplaceableUploadsLocked(account Account) []*Reservation {
	var uploads, unknownUploads []*Reservation
	accountBytes := l.bytesByAccount[account]
	for element := l.uploads.Front(); element != nil; element = element.Next() {
		if e := element.Value.(*Reservation); l.bytesByAccount[e.account] >= accountBytes {
			if uploads = append(uploads, e); !l.knownSenders.Contains(e.sender) {
				unknownUploads = append(unknownUploads, e)
			}
		}
	}
	if 2*len(unknownUploads) > len(uploads) {
		return unknownUploads
	}
	return uploads
}
