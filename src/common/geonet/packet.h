// A message in GeoNetworking and BTP (ETSI EN 302 636), which may be signed as IEEE 1609.2 says.
#pragma once

#include "base/geometry.h"
#include "geonet/certificate.h"

namespace harborline::geonet {

inline constexpr std::uint16_t kCamPort = 2001;
inline constexpr std::uint16_t kCpmPort = 2009;
inline constexpr std::uint16_t kVamPort = 2018;

// What a signed packet claims. Anyone can forge it: only a Verifier says whether it is so.
struct Seal {
  CertificateId signer{};
  std::optional<Certificate> certificate;  // Senders attach it about once a second.
  Service service{};
  WallTime made;
  Bytes covered;
  Signature signature;
};

// Where the header says that the first sender is, and how it moves.
struct Fix {
  LatLon position;
  std::optional<float> speed_mps;
  std::optional<float> heading_deg;
};

struct Packet {
  ByteView message;        // Within the bytes that were opened.
  std::uint16_t port = 0;  // Roadside units pass on other kinds of message too.
  Fix fix;
  std::optional<Seal> seal;  // It covers all of the above.
};

// No CPM, SDSM or JSON begins as a packet does.
bool looks_like_packet(ByteView bytes);
// Throws Error, with only its cause.
Packet open_packet(ByteView bytes);

// A single-hop broadcast without its basic header, which is what a signature covers.
Bytes broadcast_of(ByteView message, std::uint32_t station_id, const Fix& fix, WallTime time,
                   std::uint16_t port = kCpmPort);
Bytes with_basic_header(ByteView rest, bool is_signed);
inline Bytes unsigned_packet(ByteView broadcast) { return with_basic_header(broadcast, false); }

}  // namespace harborline::geonet
