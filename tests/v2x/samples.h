// A report with every kind of object, and senders to say it.
#pragma once

#include "geonet/oer.h"
#include "v2x/translator.h"

namespace harborline::v2x::samples {

inline constexpr std::uint32_t kStation = 0x91020304;
inline constexpr WallTime kNoon{1799150000s + 250ms};

inline Report report_with(int count) {
  Report report{.measured = kNoon, .position = {53.54, 9.98}, .heading_deg = 300, .size = {6, 2, 2}};
  for (int index = 0; index < count; ++index) {
    const auto kind = static_cast<ObjectClass>(index % kObjectClassCount);
    const float heading_deg = static_cast<float>(37 * index % 360);
    report.objects.push_back(
        {.id = index,
         .kind = kind,
         .offset = direction_of(2 * heading_deg) * (5 + 0.25F * static_cast<float>(index)),
         .velocity = direction_of(heading_deg) * 3,
         .heading_deg = heading_deg,
         .size = typical_size(kind)});
  }
  return report;
}

inline Translator translator_for(const Outfit& outfit) {
  Translator translator;
  translator.add_sender(outfit, std::array{kStation, kStation + 1});
  return translator;
}

inline Bytes in_unsecured_wrapper(const Bytes& message) {
  return geonet::Writer().number(0x0380, 2).octets(message).written;
}

// Its signer and its signature are blank.
inline Bytes in_signed_wrapper(const Bytes& message) {
  return geonet::Writer().number(0x03810040, 4).bytes(in_unsecured_wrapper(message)).bytes(Bytes(88)).written;
}

// Of IEEE 1609.3. The extension is its channel.
inline Bytes in_short_message(const Bytes& data, bool has_extension = false) {
  geonet::Writer writer;
  has_extension ? writer.number(0x0B010F01B4, 5) : writer.byte(0x03);
  writer.number(0x008010, 3);
  data.size() < 0x80 ? writer.byte(data.size()) : writer.number(0x8000 | data.size(), 2);
  return writer.bytes(data).written;
}

}  // namespace harborline::v2x::samples
