package transporttest

import (
	"fmt"
	"math/rand/v2"
)

// DrawLoopbackIP returns a random loopback address outside the range of local clusters. Parallel tests are unlikely to take a
// port that a server has closed there.
func DrawLoopbackIP() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(70), rand.IntN(256), 1+rand.IntN(254))
}
