#include "geonet/verifier.h"

#include <algorithm>

#include "base/contains.h"

namespace harborline::geonet {
namespace {

// More speeds up more senders of one thread, for 10 KB each.
constexpr std::size_t kMostTables = 8192;
constexpr Duration kIdleTablesLast = 3s;

bool may_issue(const Certificate& issuer, const Certificate& subject) {
  const auto is_granted = [&](Service service) { return contains(issuer.issues, service); };
  return issuer.issues_all || (!subject.issues_all && std::ranges::all_of(subject.issues, is_granted) &&
                               std::ranges::all_of(subject.services, is_granted));
}

}  // namespace

Verifier::Verifier(std::span<const Certificate> roots, std::span<const Certificate> authorities,
                   std::size_t remembered)
    : remembered_(remembered) {
  for (const Certificate& root : roots)
    issuers_.emplace(root.id, Trusted{root, Key::of_point(root.curve, root.point)});
  std::vector<Certificate> left(authorities.begin(), authorities.end());
  const auto is_learnt = [&](const Certificate& one) { return learn(one, issuers_) == Verdict::kValid; };
  while (!left.empty()) {
    if (std::erase_if(left, is_learnt) > 0) continue;
    throw Error("no root bears out the authority {}: {}", text_of(left.front().id),
                kVerdictNames[static_cast<std::size_t>(learn(left.front(), issuers_))]);
  }
}

Verdict Verifier::learn(Certificate certificate, ById& into) const {
  const auto found = certificate.issuer ? issuers_.find(*certificate.issuer) : issuers_.end();
  if (found == issuers_.end()) return Verdict::kUnknownIssuer;
  const auto& [issuer, issuers_key] = found->second;
  if (!issuers_key.verifies(certificate.to_be_signed, issuer.hash, certificate.signature))
    return Verdict::kBadSignature;
  if (!may_issue(issuer, certificate)) return Verdict::kNotPermitted;
  certificate.start = std::max(certificate.start, issuer.start);
  certificate.end = std::min(certificate.end, issuer.end);
  try {
    into.emplace(certificate.id, Trusted{certificate, Key::of_point(certificate.curve, certificate.point)});
    return Verdict::kValid;
  } catch (const Error&) {
    return Verdict::kBadSignature;
  }
}

Verdict Verifier::verify(const Seal& seal, WallTime now, Service purpose) {
  if (!recent_.contains(seal.signer)) {
    auto known = earlier_.extract(seal.signer);
    if (recent_.size() >= remembered_) earlier_ = std::exchange(recent_, {});
    if (known) {
      recent_.insert(std::move(known));
    } else if (!seal.certificate) {
      return Verdict::kCertificateNotSeen;
    } else if (const Verdict verdict = learn(*seal.certificate, recent_); verdict != Verdict::kValid) {
      return verdict;
    }
  }
  const Trusted& trusted = recent_.at(seal.signer);
  const Certificate& signer = trusted.certificate;
  if (!signer.is_valid_at(now) || !signer.is_valid_at(seal.made)) return Verdict::kOutOfDate;
  const bool suits = seal.service == purpose || (seal.service == Service::kSdsm && purpose == Service::kCpm);
  if (!suits || !contains(signer.services, seal.service)) return Verdict::kNotPermitted;
  return bears_out(trusted, seal, now) ? Verdict::kValid : Verdict::kBadSignature;
}

bool Verifier::bears_out(const Trusted& signer, const Seal& seal, WallTime now) {
  if (std::chrono::abs(now - tables_swept_) > kIdleTablesLast) {
    tables_swept_ = now;
    absl::erase_if(tables_, [](auto& entry) { return !std::exchange(entry.second.was_used, false); });
  }
  const Bytes digest = signer.key.digest_of(seal.covered, signer.certificate.hash);
  if (const auto table = tables_.find(seal.signer); table != tables_.end()) {
    table->second.was_used = true;
    return table->second.key->verifies(digest, seal.signature);
  }
  if (!signer.key.verifies(digest, seal.signature)) return false;
  if (auto table = tables_.size() < kMostTables ? TabledKey::of(signer.key) : nullptr)
    tables_[seal.signer].key = std::move(table);
  return true;
}

}  // namespace harborline::geonet
