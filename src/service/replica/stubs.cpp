#include "replica/stubs.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/codec.h"

namespace harborline::replica {

Bytes stub_of(ByteView value) { return encode(std::uint64_t{XXH3_64bits(value.data(), value.size())} << 8); }

}  // namespace harborline::replica
