#include "geonet/packet.h"

#include <algorithm>

#include "base/its_time.h"

namespace harborline::geonet {
namespace {

// The first byte: version 1, and what follows the basic header.
constexpr std::uint8_t kPlain = 0x11;
constexpr std::uint8_t kSecured = 0x12;
constexpr std::size_t kBasicHeaderBytes = 4;

constexpr int kBtpA = 1;
constexpr int kBtpB = 2;
constexpr std::size_t kBtpBytes = 4;
// The common header's kinds of packet. Of kHops, subkind 0 goes a single hop.
enum Kind : std::uint8_t { kUnicast = 2, kAnycast, kAreaBroadcast, kHops };

// In steps of 0.01 m/s and 0.1 degrees.
constexpr int kUnknownSpeed = 16383;
constexpr int kUnknownHeading = 3601;
constexpr double kStepsInADegree = 1e7;

constexpr int kSecurityVersion = 3;
enum Content : std::uint8_t { kUnsecured, kSigned };

Fix read_fix(Reader& reader) {
  reader.bytes(12);  // The sender's address, and the time.
  Fix fix;
  fix.position.lat = static_cast<std::int32_t>(reader.number(4)) / kStepsInADegree;
  fix.position.lon = static_cast<std::int32_t>(reader.number(4)) / kStepsInADegree;
  // A bit for the position's accuracy, and 15 of signed speed.
  const int speed = static_cast<std::int16_t>(reader.number(2) << 1) / 2;
  const auto heading = static_cast<int>(reader.number(2));
  if (speed != kUnknownSpeed) fix.speed_mps = static_cast<float>(speed) / 100;
  if (heading < kUnknownHeading) fix.heading_deg = static_cast<float>(heading % 3600) / 10;
  return fix;
}

Packet read_plain(Reader reader) {
  const int transport = reader.byte() >> 4;
  const int kinds = reader.byte();
  const int kind = kinds >> 4;
  if ((transport != kBtpA && transport != kBtpB) || kind < kUnicast || kind > kHops)
    throw Error("it carries no BTP");
  reader.bytes(2);  // Its class of traffic, and flags.
  const std::size_t length = reader.number(2);
  const bool is_single_hop = kinds == kHops << 4;
  reader.bytes(is_single_hop ? 2 : 6);  // Its limit of hops, and any sequence number.
  const Fix fix = read_fix(reader);
  if (kind == kUnicast) reader.bytes(20);
  if (kind == kAnycast || kind == kAreaBroadcast) reader.bytes(16);
  if (is_single_hop) reader.bytes(4);
  Reader btp(reader.bytes(length));
  const auto port = static_cast<std::uint16_t>(btp.number(kBtpBytes) >> 16);
  return {btp.rest(), port, fix};
}

int read_content(Reader& reader) {
  if (reader.byte() != kSecurityVersion) throw Error("its security is not of version {}", kSecurityVersion);
  return reader.choice();
}

// Returns the packet within.
ByteView read_covered(Reader& reader, Seal& seal) {
  ByteView verbatim = reader.rest();
  Presence payload_has(reader);
  const bool is_payload_extended = payload_has.next();
  if (!payload_has.next() || payload_has.next() || read_content(reader) != kUnsecured)
    throw Error("what it signs is no packet");
  const ByteView inner = reader.octets();
  if (is_payload_extended) reader.skip_additions();

  Presence has(reader);
  const bool is_extended = has.next();
  seal.service = Service{reader.quantity()};
  if (!has.next()) throw Error("its signature has no time");
  seal.made = kItsEpoch + Duration{std::min<std::uint64_t>(reader.number(8), INT64_MAX / 2)};
  if (has.next()) reader.bytes(8);   // When it expires.
  if (has.next()) reader.bytes(10);  // Where it was made.
  if (has.next()) reader.bytes(3);   // A certificate that the sender lacks.
  if (has.next()) {                  // A list of revocations that it lacks.
    const bool is_list_extended = Presence(reader).next();
    reader.bytes(5);
    if (is_list_extended) reader.skip_additions();
  }
  Writer canonical;
  if (has.next()) {
    if (reader.choice() != 0) throw Error("it has a secret key in the clear");
    copy_encryption_key(reader, canonical.bytes(reader.since(verbatim)));
    verbatim = reader.rest();
  }
  if (is_extended) reader.skip_additions();
  seal.covered = std::move(canonical.bytes(reader.since(verbatim)).written);
  return inner;
}

void read_signer(Reader& reader, Seal& seal) {
  const int form = reader.choice();
  if (form == 0) {
    seal.signer = CertificateId{reader.number(8)};
    return;
  }
  if (form != 1 || reader.quantity() != 1) throw Error("it does not name one certificate");
  seal.signer = seal.certificate.emplace(read_certificate(reader)).id;
}

}  // namespace

bool looks_like_packet(ByteView bytes) {
  return !bytes.empty() && (bytes[0] == kPlain || bytes[0] == kSecured);
}

Packet open_packet(ByteView bytes) {
  if (!looks_like_packet(bytes)) throw Error("it is no GeoNetworking packet of version 1");
  Reader reader(bytes);
  if (reader.bytes(kBasicHeaderBytes).front() == kPlain) return read_plain(reader);
  const int content = read_content(reader);
  if (content == kUnsecured) return read_plain(Reader(reader.octets()));
  if (content != kSigned) throw Error("it is encrypted");
  reader.byte();  // Its hash, which follows from its curve.
  Seal seal;
  Packet packet = read_plain(Reader(read_covered(reader, seal)));
  read_signer(reader, seal);
  seal.signature = read_signature(reader);
  packet.seal = std::move(seal);
  return packet;
}

Bytes broadcast_of(ByteView message, std::uint32_t station_id, const Fix& fix, WallTime time,
                   std::uint16_t port) {
  if (message.size() + kBtpBytes > UINT16_MAX) throw Error("it is too long for a GeoNetworking packet");
  const long speed =
      fix.speed_mps ? std::clamp<long>(std::lround(*fix.speed_mps * 100), -kUnknownSpeed, kUnknownSpeed - 1)
                    : kUnknownSpeed;
  const long heading =
      fix.heading_deg ? (std::lround(*fix.heading_deg * 10) % 3600 + 3600) % 3600 : kUnknownHeading;
  Writer writer;
  writer.byte(kBtpB << 4).byte(kHops << 4).number(0x0080, 2).number(message.size() + kBtpBytes, 2);
  writer.number(0x0100, 2).number(0x0200, 4).number(station_id, 4).number((time - kItsEpoch) / 1ms, 4);
  for (const double degrees : {fix.position.lat, fix.position.lon})
    writer.number(std::llround(degrees * kStepsInADegree), 4);
  writer.number(0x8000 | speed, 2).number(heading, 2).number(0, 4);
  return writer.number(std::uint32_t{port} << 16, kBtpBytes).bytes(message).written;
}

Bytes with_basic_header(ByteView rest, bool is_signed) {
  // A lifetime of one second, and one hop.
  return Writer().byte(is_signed ? kSecured : kPlain).number(0x000501, 3).bytes(rest).written;
}

}  // namespace harborline::geonet
