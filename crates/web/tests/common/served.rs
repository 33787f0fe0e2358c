use larkspur_grid::Grid;
use larkspur_mesh::Time;
use larkspur_operator::Roster;
use larkspur_scenario::Event;
use larkspur_web::LivePage;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, mpsc};

/// A live page on a free loopback port, with no controllers behind it.
pub struct Served {
    pub page: LivePage,
    pub grid: Arc<Grid>,
    pub struck: mpsc::Receiver<(Event, Time)>,
    pub host: String,
    pub token: String,
}

impl Served {
    pub fn start() -> Served {
        let grid = Arc::new(super::grid(&super::row_of_feeders(2, 2)));
        let (sender, struck) = mpsc::channel();
        let strike =
            Box::new(move |event, asked| sender.send((event, asked)).map_err(|error| error.to_string()));
        let page =
            LivePage::start(([127, 0, 0, 1], 0).into(), grid.clone(), Roster::new(vec![]), strike).unwrap();
        let (host, token) = page.url().strip_prefix("http://").unwrap().split_once("/#").unwrap();
        let (host, token) = (host.to_owned(), token.to_owned());
        Served { page, grid, struck, host, token }
    }

    /// The headers that the page itself sends.
    pub fn own_headers(&self) -> String {
        format!("Host: {0}\r\nOrigin: http://{0}\r\nAuthorization: Bearer {1}\r\n", self.host, self.token)
    }

    /// The status, and the whole response.
    pub fn send(&self, request: &str, headers: &str, body: &str) -> (u16, String) {
        let mut stream = TcpStream::connect(&self.host).unwrap();
        let length = body.len();
        let request = format!(
            "{request} HTTP/1.1\r\n{headers}Content-Length: {length}\r\nConnection: close\r\n\r\n{body}"
        );
        stream.write_all(request.as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        (response[9..12].parse().unwrap(), response)
    }

    pub fn get(&self, path: &str) -> serde_json::Value {
        let (_, response) = self.send(&format!("GET {path}"), &self.own_headers(), "");
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
    }
}
