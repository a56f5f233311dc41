#pragma once

#include <mutex>
#include <set>

#include "cluster/directory.h"
#include "host/operator_messages.h"

namespace harborline::link {

// An operator's receipts, which its directory keeps between commands. Safe across threads.
//
// A vouch that loses no flag is no news. But the home or the holder of a vehicle may have lost all that it
// knew of a flag whose record another region has lost. So the receipt from before such a vouch is kept as a
// doubt, which is shown if any region has lost records, and dropped once every region is seen to be sound.
class ReceiptBook {
 public:
  explicit ReceiptBook(const cluster::Directory& directory);
  ~ReceiptBook() { save(); }

  // Returns those kept that show the giver to lack commits.
  host::Receipts take(const host::Receipts& given);

 private:
  struct Pages {
    host::Receipts latest;
    host::Receipts doubts;
  };
  struct Look {
    Instant at;
    bool has_loss = false;
  };

  Pages read() const;
  bool is_all_sound() const;
  void save();

  std::filesystem::path path_;
  wire::PublicKey authority_;  // A new cluster in the same directory has another.
  std::mutex mutex_;
  Pages kept_;
  host::Receipts in_file_ = kept_.latest;  // As last read or written.
  std::map<RegionId, Look> looks_;
  std::set<RegionId> unsaved_;
  Instant saved_at_ = read_clocks().mono;
};

}  // namespace harborline::link
