#pragma once

#include <mutex>

#include "cluster/directory.h"
#include "host/operator_messages.h"

namespace harborline::link {

// An operator's receipts, which its directory keeps between commands. Safe across threads.
class ReceiptBook {
 public:
  explicit ReceiptBook(const cluster::Directory& directory);
  ~ReceiptBook() { save(); }

  // Returns those kept that show the giver to lack commits.
  host::Receipts take(const host::Receipts& given);

 private:
  void save();

  std::filesystem::path path_;
  wire::PublicKey authority_;  // A new cluster in the same directory has another.
  std::mutex mutex_;
  host::Receipts kept_;
  bool is_saved_ = true;
  Instant saved_at_ = read_clocks().mono;
};

}  // namespace harborline::link
