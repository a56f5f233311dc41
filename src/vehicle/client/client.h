// The vehicle's library: submit an object list, and read the scene of the road segment around it.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <stdexcept>

#include "client/freshness.h"
#include "model/refusal.h"
#include "model/report.h"
#include "model/scene.h"

namespace harborline::client {

// Velocity and heading are relative to true north.
struct PlacedObject {
  ObjectId id{};
  ObjectClass kind = ObjectClass::kUnknown;
  Status status = Status::kUnverified;
  std::uint8_t witnesses = 0;
  LatLon position;
  Vec2 velocity;
  float heading_deg = 0;
  Size size;
  float existence = 0;
  float age_s = 0;     // From when a vehicle last saw it to the scene's time.
  float sigma_m = 0;   // Of the position, on each axis. Zero unless Options::uncertainty asks for it.
  BorneOut borne_out;  // None if Options::borne_out is turned off.
};

// Its name changes with the layout of any type here. Functions are bound at their first call, but this is
// bound as a program loads, so one that was built against another layout does not start.
inline namespace layout_5 {

extern const int kLayout;
[[gnu::used]] inline const int* const kRequiredLayout = &kLayout;

struct PlacedGround;

struct PlacedScene {
  std::string segment;
  FrameNumber frame{};
  WallTime time;           // The instant that the positions describe.
  bool degraded = false;   // Made without trust.
  bool truncated = false;  // Overload or a fault may have left objects out.
  std::vector<PlacedObject> objects;
  Freshness freshness;
  std::shared_ptr<const PlacedGround>
      ground;  // Null unless Options::ground asks for it, and the node gives it.

  // Both are judged at the call, on this machine's monotonic clock, so ask just before acting on the scene.
  Duration age() const;  // Since the report that it answers was submitted.
  bool stale() const;

  // Whether two or more independent witnesses could see a person on all of the polygon, and list nothing
  // there. One corner is a point, and two are a line. Nothing is clear in a scene that is now stale, or is
  // degraded or truncated, or has no ground.
  bool is_clear(std::span<const LatLon> polygon) const;
  // At least how many could at that place, up to three. It is zero in such a scene.
  int witnesses_at(LatLon place) const;
};

struct Options {
  bool uncertainty = false;  // Ask for each object's, which makes scenes a little larger.
  // Where the last frame of each segment is kept, so that frames go on rising after a restart. By default it
  // is beside the credentials or, if that can't be written, under ~/.local/state/harborline.
  std::filesystem::path frame_file;
  bool borne_out = true;  // Ask which of each object's fields witnesses bear out.
  bool ground = false;    // Ask which ground is clear, which adds up to 150 bytes to each scene.
};

// A thread of its own resends, and receives while nobody waits in `read`. Safe across threads. It belongs to
// the process that opened it: in a forked child it can only be destroyed, and submit and read throw.
class Client {
 public:
  // The file that enrolment wrote for this vehicle. Throws std::runtime_error.
  explicit Client(const std::filesystem::path& credentials);
  Client(const std::filesystem::path& credentials, const Options& options);
  ~Client();

  // Sends at once. Throws std::runtime_error, naming the fault, for a report that no node would accept.
  void submit(const Report& report);
  // The same, and says what the sender itself is. Neither reads `report.kind`, which older programs lack.
  void submit(const Report& report, ObjectClass own);
  // The newest scene that hasn't been read, waiting up to `timeout` for one.
  std::optional<PlacedScene> read(Duration timeout);
  // From the next report on, scenes have only the objects that may reach to within this of the vehicle, at
  // most 10,000 m. Zero gives whole scenes again. Throws std::runtime_error for any other number.
  void crop(double radius_m);
  // Scenes come at most this often, and at least once a minute. Zero gives one for each report again. Throws
  // likewise.
  void limit_rate(double scenes_per_s);
  // Why a node refused a report, if one has since the last scene.
  std::optional<Refusal> refusal() const;
  // Whether this vehicle has a flag that waits for an operator, as a node last said. It has no weight
  // meanwhile.
  bool held() const;

 private:
  class Connection;
  std::unique_ptr<Connection> connection_;
};

}  // namespace layout_5
}  // namespace harborline::client
