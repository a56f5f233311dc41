// What can be told of a message without decoding it, which is enough to find its sender.
#pragma once

#include <absl/functional/function_ref.h>

#include "geonet/packet.h"
#include "v2x/outfit.h"

namespace harborline::v2x {

// No transport of these messages carries more than Orange's JSON for 255 objects.
inline constexpr std::size_t kMaxMessageBytes = 256 << 10;

enum class Syntax : std::uint8_t {
  kCpm,
  kFramedSdsm,
  kBareSdsm,
  kJson,
  kCam,
  kVam,
  kBsm,
  kPsm,
  kOtherService
};

constexpr bool is_awareness(Syntax syntax) { return syntax >= Syntax::kCam && syntax <= Syntax::kPsm; }
// Any sender may tell of itself, in either message of its own family of standards.
bool is_syntax_of(Format format, Syntax syntax);
// What a certificate must be allowed to sign.
geonet::Service service_of(Format format);
geonet::Service service_of(Syntax syntax);

struct Envelope {
  Syntax syntax = Syntax::kBareSdsm;
  std::uint32_t station_id = 0;
  ByteView message;  // Within the bytes that were opened.
  std::optional<geonet::Fix> fix;
  std::optional<geonet::Seal> seal;  // Not yet verified.
  // Nothing marks a bare SDSM, so whatever is nothing else may be one. This says why it is nothing else.
  std::string doubt;
  std::optional<std::size_t> sender;
  bool has_unchecked_signature = false;
};

struct KnownSender {
  std::size_t index = 0;
  Format format{};
};

// The bytes are a message, a GeoNetworking packet or IEEE 1609's wrapper. A bare SDSM may begin as any of
// those does, so of two readings the one counts that `find_sender` knows.
Envelope open_envelope(ByteView bytes,
                       absl::FunctionRef<std::optional<KnownSender>(const Envelope&)> find_sender);

}  // namespace harborline::v2x
