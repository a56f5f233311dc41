// Checks packets' signatures, up to the configured roots. It has no I/O and no clock, and serves one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "geonet/packet.h"
#include "geonet/tabled_key.h"

namespace harborline::geonet {

enum class Verdict : std::uint8_t {
  kValid,
  kCertificateNotSeen,  // It names its certificate, which no packet has lately carried.
  kUnknownIssuer,
  kOutOfDate,     // The certificate, or one above it.
  kNotPermitted,  // It was signed for another service, or its certificate is not for this one.
  kBadSignature,
};
inline constexpr std::array<std::string_view, 6> kVerdictNames{"valid",          "certificate_not_seen",
                                                               "unknown_issuer", "certificate_out_of_date",
                                                               "not_permitted",  "bad_signature"};

class Verifier {
 public:
  // It remembers at least this many of the pseudonyms that were last used, and at most twice as many.
  static constexpr std::size_t kRemembered = 32'768;

  // `authorities` are those between the roots and the pseudonyms, in any order. Throws Error for one that no
  // root bears out.
  Verifier(std::span<const Certificate> roots, std::span<const Certificate> authorities,
           std::size_t remembered = kRemembered);

  // It does not judge the seal's age, or know a repeat.
  // `purpose` is the service of the message within. That of CPMs stands for any list of objects.
  Verdict verify(const Seal& seal, WallTime now, Service purpose = Service::kCpm);
  // Of a seal that it has just found valid.
  const Certificate& signer_of(const Seal& seal) const { return recent_.at(seal.signer).certificate; }

 private:
  // Its time is cut down to that of the certificates above it.
  struct Trusted {
    Certificate certificate;
    Key key;
  };
  struct Table {
    std::unique_ptr<const TabledKey> key;
    bool was_used = true;  // Since the last sweep.
  };
  using ById = absl::flat_hash_map<CertificateId, Trusted>;

  Verdict learn(Certificate certificate, ById& into) const;
  bool bears_out(const Trusted& signer, const Seal& seal, WallTime now);

  ById issuers_;
  ById recent_, earlier_;
  std::size_t remembered_;
  absl::flat_hash_map<CertificateId, Table> tables_;
  WallTime tables_swept_;
};

}  // namespace harborline::geonet
