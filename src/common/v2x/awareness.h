// The four messages in which a sender tells only of itself.
#pragma once

#include "v2x/bsm.h"
#include "v2x/outfit.h"
#include "v2x/vam.h"

namespace harborline::v2x::awareness {

using Message = std::variant<cam::Message, vam::Message, bsm::Basic, bsm::Personal>;

struct Label {
  Format format{};
  std::uint32_t station_id = 0;
  // Whether a BSM's or a PSM's frame ends with the bytes. Some roadside units append their own.
  bool is_all = true;
};

// Nothing, unless the bytes begin as one of the four does.
std::optional<Label> label_of(ByteView bytes);

// Both throw Error, with only its cause. A VAM may follow either dictionary.
Message decode(ByteView bytes);
Bytes encode(const Message& message, cpm::Dictionary dictionary = cpm::Dictionary::kCdd241);

}  // namespace harborline::v2x::awareness
