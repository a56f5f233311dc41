#pragma once

#include <optional>
#include <string_view>

#include "wire/messages.h"

namespace harborline::client {

// The frames that must rise: one vehicle's, whatever its key, of one segment.
struct FrameSeries {
  wire::CityId city{};
  VehicleId vehicle{};
  std::string_view segment;
};

// What outlasts a client. It is told the first frame of each source, before that is delivered. No scene waits
// for the rest, since one source's numbers rise by themselves. It is also told the last as a run ends, for a
// region whose disks have all gone back may use a source's numbers again.
class FrameMemory {
 public:
  virtual ~FrameMemory() = default;

  virtual std::optional<FrameNumber> last(const FrameSeries& series) const = 0;
  // Whether a frame above `last` may have been delivered and not kept.
  virtual bool may_lack(const FrameSeries& series) const = 0;
  virtual void keep(const FrameSeries& series, FrameNumber frame) = 0;
};

}  // namespace harborline::client
