#include <openssl/rand.h>
#include <stdint.h>

uint64_t draw(void) {
  uint64_t value = 0;
  RAND_priv_bytes((unsigned char *)&value, sizeof value);
  return value;
}
