// An explicit certificate of IEEE 1609.2, as ETSI TS 103 097 profiles it.
#pragma once

#include <filesystem>
#include <optional>

#include "base/time.h"
#include "geonet/ecdsa.h"
#include "geonet/oer.h"

namespace harborline::geonet {

// The standard's HashedId8: the last eight bytes of a certificate's hash, big-endian.
enum class CertificateId : std::uint64_t {};
// Sixteen hexadecimal digits.
std::string text_of(CertificateId id);

// What a message is for: the standard's PSID.
enum class Service : std::uint64_t {
  kBsm = 0x20,
  kCam = 36,
  kPsm = 0x27,
  kVam = 638,
  kCpm = 639,
  kSdsm = 0x8010
};

struct Certificate {
  Bytes bytes;         // In the canonical form, which is what is hashed.
  Bytes to_be_signed;  // Likewise.
  Bytes hash;
  CertificateId id{};
  std::optional<CertificateId> issuer;  // None if it signs itself.
  WallTime start, end;
  std::vector<Service> services;  // Those whose messages it may sign.
  std::vector<Service> issues;    // Those that it may grant to others.
  bool issues_all = false;
  Curve curve{};
  Bytes point;
  Signature signature;

  bool is_valid_at(WallTime time) const { return start <= time && time < end; }
};

// These throw Error, with only its cause.
Certificate read_certificate(Reader& reader);
Signature read_signature(Reader& reader);
// Appends it in the canonical form.
void copy_encryption_key(Reader& reader, Writer& canonical);

void write_signature(const Signature& signature, Writer& writer);
void write_key(Curve curve, ByteView point, Writer& writer);

// One certificate, as its bytes or their hexadecimal digits. Throws Error, which names the file.
Certificate read_certificate_file(const std::filesystem::path& path);

}  // namespace harborline::geonet
