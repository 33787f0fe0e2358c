//! The console's users. Their file has a line for each: the name, a colon, and an Argon2id hash of the password.
//! A viewer's line ends in `:viewer`.

use crate::Error;
use argon2::password_hash::SaltString;
use argon2::{Argon2, PasswordHash, PasswordHasher, PasswordVerifier};
use larkspur_files::{Readers, notice, replace};
use larkspur_operator::{OperatorName, Role};
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, BufRead, IsTerminal};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

const LEAST_PASSWORD_LETTERS: usize = 12;
/// It outlasts a long shift.
const SESSION_LASTS: Duration = Duration::from_secs(16 * 3600);
/// After this many wrong passwords in a row, a name gets one try in each `PAUSE`.
const FREE_TRIES: u32 = 5;
const PAUSE: Duration = Duration::from_secs(10);
const VIEWER: &str = ":viewer";

struct User {
    password_hash: String,
    role: Role,
}

pub struct Logins {
    file: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By the hash of the token, so that the time of a look-up tells nothing of any token.
    sessions: HashMap<blake3::Hash, Session>,
    /// For each user: the tries since the last login, and when the last one was.
    tries: HashMap<String, (u32, Instant)>,
    /// What was wrong with the file when it was last read, which has been logged.
    complaints: Vec<String>,
}

struct Session {
    name: String,
    password_hash: String,
    until: Instant,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Denial {
    Wrong,
    TooSoon,
    NoUsers,
}

/// A terminal is asked twice, and shows nothing. Any other input gives its first line.
pub fn ask_for_password() -> io::Result<String> {
    if !io::stdin().is_terminal() {
        return io::stdin().lines().next().unwrap_or(Ok(String::new()));
    }
    let terminal = console::Term::stderr();
    let ask = |prompt| terminal.write_str(prompt).and_then(|()| terminal.read_secure_line());
    let password = ask("New password: ")?;
    if password == ask("Again: ")? { Ok(password) } else { Err(io::Error::other("the two passwords differ")) }
}

/// Adds a user to the file, or gives one a new password. With no `role`, a user keeps theirs and a new one is an operator.
pub fn set_password(
    file: &Path,
    name: OperatorName,
    role: Option<Role>,
    password: &str,
) -> Result<(), Error> {
    if name.as_str().is_empty() || name.as_str().contains(char::is_control) {
        return Err(Error::unusable(file, "a name must be one line of text"));
    }
    if password.chars().count() < LEAST_PASSWORD_LETTERS {
        return Err(Error::unusable(
            file,
            format!("a password needs at least {LEAST_PASSWORD_LETTERS} characters"),
        ));
    }
    let _turn = wait_for_turn(file)?;
    let mut users = if file.exists() { read_users(file)? } else { BTreeMap::new() };
    let role = role.or(users.get(name.as_str()).map(|user| user.role)).unwrap_or(Role::Operator);
    users.insert(name.as_str().to_owned(), User { password_hash: hash(password), role });
    let line = |(name, User { password_hash, role }): (String, User)| {
        format!("{name}:{password_hash}{}\n", if role == Role::Viewer { VIEWER } else { "" })
    };
    let text: String = users.into_iter().map(line).collect();
    Ok(replace(file, text.as_bytes(), Readers::Owner).map_err(larkspur_operator::Error::from)?)
}

/// Two commands that both read the file before either replaced it would lose a change. The lock is on a file of its own,
/// since a replaced file is a new one.
fn wait_for_turn(file: &Path) -> Result<File, Error> {
    let path = file.with_added_extension("lock");
    let lock = File::options().append(true).create(true).mode(0o600).open(&path);
    lock.and_then(|lock| lock.lock().map(|()| lock)).map_err(|cause| Error::unusable(&path, cause))
}

fn hash(password: &str) -> String {
    let salt = SaltString::encode_b64(&rand::random::<[u8; 16]>()).expect("16 bytes is the usual salt");
    Argon2::default()
        .hash_password(password.as_bytes(), &salt)
        .expect("the parameters are the defaults")
        .to_string()
}

/// Each line's user, or what is wrong with that line.
fn read_lines(file: &Path) -> Vec<Result<(String, User), Error>> {
    let bytes = match std::fs::read(file) {
        Ok(bytes) => bytes,
        Err(cause) => return vec![Err(Error::unusable(file, cause))],
    };
    let user = |(number, line): (u32, io::Result<String>)| {
        line.ok().as_deref().and_then(parse_user).ok_or_else(|| {
            Error::unusable(file, format!("line {number} is not a name, a colon and a password's hash"))
        })
    };
    let is_blank = |line: &io::Result<String>| line.as_ref().is_ok_and(|line| line.trim().is_empty());
    (1..).zip(bytes.lines()).filter(|(_, line)| !is_blank(line)).map(user).collect()
}

fn parse_user(line: &str) -> Option<(String, User)> {
    let (name, hash) = line.strip_suffix(VIEWER).unwrap_or(line).rsplit_once(':')?;
    let role = if line.ends_with(VIEWER) { Role::Viewer } else { Role::Operator };
    let is_sound = PasswordHash::new(hash).is_ok() && name.parse::<OperatorName>().is_ok();
    is_sound.then(|| (name.to_owned(), User { password_hash: hash.to_owned(), role }))
}

fn read_users(file: &Path) -> Result<BTreeMap<String, User>, Error> {
    read_lines(file).into_iter().collect()
}

impl Logins {
    pub fn open(file: PathBuf) -> Result<Logins, Error> {
        if read_users(&file)?.is_empty() {
            return Err(Error::unusable(&file, "it has no users; add one with --add-user"));
        }
        Ok(Logins { file, state: Mutex::default() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Reads the file, and ends for good each login that it no longer bears out. A bad line is no user's.
    fn users(&self) -> BTreeMap<String, User> {
        let (mut state, mut users, mut complaints) = (self.state(), BTreeMap::new(), Vec::new());
        for line in read_lines(&self.file) {
            match line {
                Ok((name, user)) => _ = users.insert(name, user),
                Err(error) => complaints.push(error.to_string()),
            }
        }
        if complaints != state.complaints {
            complaints.iter().for_each(|complaint| notice!("{complaint}"));
            state.complaints = complaints;
        }
        state.sessions.retain(|_, session| {
            users.get(&session.name).is_some_and(|user| user.password_hash == session.password_hash)
        });
        users
    }

    /// Ends the logins of deleted users even while no page is calling.
    pub fn follow_file(&self) {
        self.users();
    }

    /// Gives a session's token.
    pub fn log_in(&self, now: Instant, name: &str, password: &str) -> Result<String, Denial> {
        let mut users = self.users();
        if users.is_empty() {
            return Err(Denial::NoUsers);
        }
        let Some(User { password_hash, .. }) = users.remove(name) else {
            // It takes as long as a wrong password does.
            std::hint::black_box(hash(password));
            return Err(Denial::Wrong);
        };
        match self.state().tries.entry(name.to_owned()).or_insert((0, now)) {
            (FREE_TRIES.., last) if now < *last + PAUSE => return Err(Denial::TooSoon),
            tries => *tries = (tries.0.saturating_add(1), now),
        }
        let stored = PasswordHash::new(&password_hash).map_err(|_| Denial::Wrong)?;
        Argon2::default().verify_password(password.as_bytes(), &stored).map_err(|_| Denial::Wrong)?;
        let (token, mut state) = (format!("{:032x}", rand::random::<u128>()), self.state());
        state.tries.remove(name);
        state.sessions.retain(|_, session| now < session.until);
        let session = Session { name: name.to_owned(), password_hash, until: now + SESSION_LASTS };
        state.sessions.insert(blake3::hash(token.as_bytes()), session);
        Ok(token)
    }

    pub fn log_out(&self, token: &str) {
        self.state().sessions.remove(&blake3::hash(token.as_bytes()));
    }

    pub fn user(&self, now: Instant, token: &str) -> Option<(OperatorName, Role)> {
        let users = self.users();
        let state = self.state();
        let session = state.sessions.get(&blake3::hash(token.as_bytes()))?;
        let role = users.get(&session.name)?.role;
        (now < session.until).then_some((session.name.parse().ok()?, role))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PASSWORD: &str = "a long password";

    fn with_ada() -> (Logins, tempfile::TempDir) {
        let folder = tempfile::tempdir().unwrap();
        set_password(&folder.path().join("users"), "Ada".parse().unwrap(), Some(Role::Viewer), PASSWORD)
            .unwrap();
        (Logins::open(folder.path().join("users")).unwrap(), folder)
    }

    #[test]
    fn a_session_ends_with_its_time_its_logout_or_a_new_password() {
        let ((logins, _folder), now) = (with_ada(), Instant::now());
        let [first, second] = [(); 2].map(|()| logins.log_in(now, "Ada", PASSWORD).unwrap());
        logins.log_out(&first);
        assert_eq!(
            [&first, &second].map(|token| logins.user(now, token)),
            [None, "Ada".parse().ok().zip(Some(Role::Viewer))]
        );
        assert_eq!(logins.user(now + SESSION_LASTS, &second), None);
        set_password(&logins.file, "Ada".parse().unwrap(), None, "another long password").unwrap();
        assert_eq!(logins.users()["Ada"].role, Role::Viewer);
        assert_eq!(logins.user(now, &second), None);
    }

    #[test]
    fn changes_that_are_made_at_once_are_all_kept() {
        let (logins, _folder) = with_ada();
        let names = ["Ada", "Bo", "Cy", "Di"];
        std::thread::scope(|scope| {
            for name in names {
                let file = &logins.file;
                scope.spawn(move || {
                    set_password(file, name.parse().unwrap(), None, "a new password").unwrap()
                });
            }
        });
        assert!(logins.log_in(Instant::now(), "Ada", PASSWORD).is_err());
        for name in names {
            assert!(logins.log_in(Instant::now(), name, "a new password").is_ok(), "{name}");
        }
    }

    #[test]
    fn guessing_is_slowed_and_the_right_password_works_again_after_the_pause() {
        let ((logins, _folder), now) = (with_ada(), Instant::now());
        assert_eq!(logins.log_in(now, "Bob", PASSWORD), Err(Denial::Wrong));
        (0..FREE_TRIES).for_each(|_| assert_eq!(logins.log_in(now, "Ada", "guess"), Err(Denial::Wrong)));
        assert_eq!(logins.log_in(now, "Ada", PASSWORD), Err(Denial::TooSoon));
        assert!(logins.log_in(now + PAUSE, "Ada", PASSWORD).is_ok());
    }

    #[test]
    fn a_login_that_ended_with_its_line_does_not_come_back_with_it() {
        let ((logins, _folder), now) = (with_ada(), Instant::now());
        let (token, whole) =
            (logins.log_in(now, "Ada", PASSWORD).unwrap(), std::fs::read(&logins.file).unwrap());
        std::fs::write(&logins.file, "").unwrap();
        assert_eq!(logins.log_in(now, "Ada", PASSWORD), Err(Denial::NoUsers));
        std::fs::write(&logins.file, whole).unwrap();
        assert_eq!(logins.user(now, &token), None);
    }

    #[test]
    fn a_bad_line_is_named_and_shuts_no_other_user_out() {
        for bad in [&b"Bob\n"[..], b"B\xf6b:x\n"] {
            let ((logins, _folder), now) = (with_ada(), Instant::now());
            let token = logins.log_in(now, "Ada", PASSWORD).unwrap();
            std::fs::write(&logins.file, [bad, &std::fs::read(&logins.file).unwrap()].concat()).unwrap();
            assert!(logins.user(now, &token).is_some() && logins.log_in(now, "Ada", PASSWORD).is_ok());
            assert!(logins.state().complaints[0].contains("line 1 is not"));
        }
    }
}
