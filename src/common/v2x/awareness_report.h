// Between reports and the messages in which a sender tells only of itself.
#pragma once

#include "v2x/awareness.h"

namespace harborline::v2x {

// Reads one sender's. Not each of them gives its class, so it remembers that.
class AwarenessReader {
 public:
  // The report has a range of 0. Nothing for a roadside unit, which is no object. Messages give only the last
  // minute or so of their time, so the date is the one nearest `arrives`. An enrolled side prevails over a
  // stated one. Throws Error, with only its cause.
  std::optional<Report> report_of(const awareness::Message& message, Size enrolled, WallTime arrives);

 private:
  void place_centre(Report& report);

  ObjectClass kind_ = ObjectClass::kUnknown;
  std::optional<float> heading_deg_;  // The last that it gave,
  LatLon headed_at_;                  // and where.
};

// The format must be one of the four.
awareness::Message awareness_of(const Report& report, Format format, std::uint32_t station_id);

}  // namespace harborline::v2x
