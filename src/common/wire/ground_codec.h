// A scene's ground, in as many bytes as a client may have. What does not fit counts for less.
#pragma once

#include "model/scene_ground.h"
#include "wire/messages.h"

namespace harborline::wire {

// For a vehicle, and for a gateway or a front, which pass it on to many.
inline constexpr std::uint16_t kVehiclesGroundBytes = 150;
inline constexpr std::uint16_t kWholeGroundBytes = 8000;

// Of one segment. It codes a tile again only when that has changed.
class GroundEncoder {
 public:
  // Appends which cells are clear, from the tile nearest to the client, and then with any room that is left,
  // their exact counts. It ends with its own length.
  void append(const SceneGround& ground, const GroundOrder& order, Bytes& out);

 private:
  struct Coded {
    SceneGround::Tile tile;
    std::array<std::optional<Bytes>, 2> codes;  // Without the exact counts, and with them.

    const Bytes& code(bool is_exact);
  };

  void follow(const SceneGround& ground);

  std::vector<Coded> coded_;
};

// Takes it off the end of the bytes. Nothing if it is malformed.
std::optional<SceneGround> take_ground(ByteView& bytes);

}  // namespace harborline::wire
