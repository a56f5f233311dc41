// A scene in the forms that are published. None names a vehicle or its trust.
#pragma once

#include "client/core.h"
#include "v2x/cpm.h"

namespace harborline::broadcast {

enum class Form : std::uint8_t { kJson, kCpm211, kCpm241 };
inline constexpr std::array<std::string_view, 3> kFormNames{"json", "cpm-cdd211", "cpm-cdd241"};

struct Bulletin {
  std::string segment;
  Plane plane;
  Scene scene;
  WallTime late_after;
  Vec2 centre;  // Where its CPMs say that they come from.
};

// A scene with less time left than this would be late by when it reached anyone.
inline constexpr Duration kLeastTimeLeft = 10ms;

// Nothing if the scene is stale or nearly so. Nor if it is degraded, since only those of a leader with its
// majority are sure to follow what another gateway has published. `plane` is that of the scene's origin.
std::optional<Bulletin> bulletin_of(const client::Delivered& delivered, const Plane& plane, Vec2 centre,
                                    Now now);

// What GeoNetworking carries, less BTP's header. It does not fragment.
inline constexpr std::size_t kRadioFrameBytes = 1394;

// One for JSON. A CPM has up to 200 objects, or as many as `most_bytes` hold.
std::vector<Bytes> messages_of(const Bulletin& bulletin, Form form, std::size_t most_bytes = SIZE_MAX);

// Our addition to a CPM's payload, which other stacks skip.
struct SceneLabel {
  v2x::Int<0, (std::int64_t{1} << 53) - 1> frame;
  v2x::cpm::Time late_after;
  bool truncated = false;
  v2x::Int<1, 65536> number, count;  // Of the scene's messages.
  Bytes segment;
  std::optional<Bytes> padding;  // An addition that means nothing, at this place among them.
  std::size_t paddings_place = 0;

  void fields(auto& io) {
    io.extended(paddings_place, padding, frame, late_after, truncated, number, count, segment);
  }
};

// Throws Error if the message has none.
SceneLabel label_of(const v2x::cpm::Message& message);

}  // namespace harborline::broadcast
