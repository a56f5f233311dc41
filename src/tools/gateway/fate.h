#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace harborline::gateway {

// What became of a message. Each has exactly one.
enum class Fate : std::uint8_t {
  kReported,
  kSegment,
  kMerged,
  kRepeated,
  kOtherService,
  kWarmingUp,
  // The rest are refusals.
  kMalformed,
  kWrongFormat,
  kUnusable,
  kLate,
  kEarly,
  kUnbound,
  kOverloaded,
  // In the order of geonet::Verdict.
  kCertificateNotSeen,
  kUnknownIssuer,
  kCertificateOutOfDate,
  kNotPermitted,
  kBadSignature,
  kLast = kBadSignature,
};

inline constexpr std::array<std::string_view, static_cast<std::size_t>(Fate::kLast) + 1> kFateNames{
    "reported",       "segment",
    "merged",         "repeated",
    "other_service",  "warming_up",
    "malformed",      "wrong_format",
    "unusable",       "late",
    "early",          "unbound",
    "overloaded",     "certificate_not_seen",
    "unknown_issuer", "certificate_out_of_date",
    "not_permitted",  "bad_signature"};

// Its sender is then only a claim.
constexpr bool is_unverified(Fate fate) { return fate >= Fate::kCertificateNotSeen; }
constexpr bool is_refusal(Fate fate) { return fate >= Fate::kMalformed; }

}  // namespace harborline::gateway
