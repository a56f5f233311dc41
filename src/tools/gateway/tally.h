// What a gateway tells of its work.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "gateway/fate.h"
#include "model/refusal.h"

namespace harborline::gateway {

struct Complaint {
  std::string sender;  // A vehicle, or where an unbound sender's messages came from.
  bool is_bound = false;
  std::string check;
  std::string fault;  // The latest.
  std::uint64_t messages = 0;
};

struct Tally {
  std::array<std::uint64_t, kFateNames.size()> messages{};
  std::array<std::uint64_t, kRefusalNames.size()> refusals{};  // By nodes.
  std::uint64_t unbound_reports = 0;
  std::uint64_t reports_after_loss = 0;
  std::uint64_t answered = 0;  // In time, and with trust.
  std::uint64_t unanswered = 0;
  std::uint64_t bound_senders = 0;
  std::uint64_t unbound_senders = 0;
  Duration clock_offset{};
  std::vector<Complaint> complaints;

  void add(const Tally& other);
};

// The refusals of the last minute, by sender and cause.
class Complaints {
 public:
  // Of unbound senders, whose origins anyone can make up.
  static constexpr std::size_t kMostUnbound = 100;

  void note(const std::string& sender, bool is_bound, std::string_view check, std::string_view fault,
            Instant now);
  std::vector<Complaint> current(Instant now);

 private:
  using Book = std::map<std::pair<std::string, std::string>, std::pair<Complaint, Instant>>;

  Book bound_, unbound_;
};

}  // namespace harborline::gateway
