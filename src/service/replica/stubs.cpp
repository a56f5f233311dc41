#include "replica/stubs.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/raw_fields.h"
#include "custody/custody.pb.h"
#include "judge/dossier.pb.h"

namespace harborline::replica {

Bytes stub_of(ByteView value) {
  Bytes stub = encode(std::uint64_t{XXH3_64bits(value.data(), value.size())} << 8);
  stub.push_back(open_flags_in(value));
  return stub;
}

// A node that starts does this for every parked dossier, so it parses none.
std::uint8_t open_flags_in(ByteView value) {
  if (is_stub({Table::kParked}, value)) return value.back();
  std::uint8_t count = 0;
  for_each_field(value, [&](std::uint64_t tag, ByteView field) {
    if (tag != tag_of_bytes(custody::pb::Home::kDossierFieldNumber)) return;
    const ByteView dossier = first_value_in(field);
    Reader past_magic(dossier);
    past_magic.varint();
    for_each_field(past_magic.rest(), [&](std::uint64_t inner, ByteView /*field*/) {
      if (inner == tag_of_bytes(pb::Dossier::kOpenFlagsFieldNumber)) ++count;
    });
  });
  return count;
}

}  // namespace harborline::replica
