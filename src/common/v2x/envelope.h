// What can be told of a message without decoding it, which is enough to find its sender.
#pragma once

#include <absl/functional/function_ref.h>

#include "geonet/packet.h"
#include "v2x/outfit.h"

namespace harborline::v2x {

// No transport of these messages carries more than Orange's JSON for 255 objects.
inline constexpr std::size_t kMaxMessageBytes = 256 << 10;

enum class Syntax : std::uint8_t { kCpm, kFramedSdsm, kBareSdsm, kJson, kOtherService };

bool is_syntax_of(Format format, Syntax syntax);

struct Envelope {
  Syntax syntax = Syntax::kBareSdsm;
  std::uint32_t station_id = 0;
  ByteView message;  // Within the bytes that were opened.
  std::optional<geonet::Fix> fix;
  std::optional<geonet::Seal> seal;  // Not yet verified.
  // Nothing marks a bare SDSM, so whatever is nothing else may be one. This says why it is nothing else.
  std::string doubt;
  std::optional<std::size_t> sender;
};

struct KnownSender {
  std::size_t index = 0;
  Format format{};
};

// The bytes are a message, or a GeoNetworking packet. A bare SDSM may begin as any of those does, so of two
// readings the one counts that `find_sender` knows.
Envelope open_envelope(ByteView bytes,
                       absl::FunctionRef<std::optional<KnownSender>(const Envelope&)> find_sender);

}  // namespace harborline::v2x
