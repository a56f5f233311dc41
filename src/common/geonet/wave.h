// The wrappers in which American roadside units pass a message on: IEEE 1609.2's, which may be within a
// short message of IEEE 1609.3.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace harborline::geonet {

struct Unwrapped {
  ByteView message;        // Within the bytes that were opened.
  bool is_signed = false;  // Such certificates are implicit, so the signature is not read.
  bool is_all = false;     // Nothing follows the message.
};

// Nothing, unless the bytes begin as a wrapper does. Throws Error, with only its cause.
std::optional<Unwrapped> unwrap(ByteView bytes);

}  // namespace harborline::geonet
